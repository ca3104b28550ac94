# A holder whose disk had died went on counting as a copy

**Found by** a model that tested the holders and had not written it.

**How it showed.** Every open gave `EIO`, and the holder stayed up. Three such disks in turn lost every file, while `status` exited with 0.

**Cause.** Any error of a read became "busy" or "mending", for ever.

**Fix.** A read that fails twice, for another reason than a shortage, stops the holder.

**Test.** `copies::a_holder_whose_disk_gives_errors_stops_and_is_replaced`.

**Cost, and what is left.** A store stops with its holder.
