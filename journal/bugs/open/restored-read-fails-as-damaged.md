# restored-read-fails-as-damaged

If the stores' folders go back to copies and the holders' do not, a large file that has moved since fails as damaged until its new holder has started and offered it. Start all holders first, and wait for `status` before you delete any file.

**Who found it.** A model that read the code. Another reproduced it.

**How it showed.** [Its script](../../../checks/known/operations/restored-read-fails-as-damaged.py) has the steps. Even with all nodes started together, the first read failed in 7 of 8 runs. No byte was lost.

**Likely cause.** The old rows do not name the new holder, and every holder that they name denies the block.

**Not fixed.** [Taking offers sooner](../offer-for-an-open-volume-is-ignored.md) made the file readable by the time that `status` exited with 0, in 4 of 4 runs. It did not help the first read.
A reader would have to ask every holder of the cluster, and no file could then be called damaged while any holder is down.
