# A store took a user's folders for its own

**Who found it.** A model that tested the manual's promises.

**How it showed.** A store joined with a `--data` folder in which a user had `logs/` and `checkpoints/`. One run ended with:

    of the user's files, [] are deleted, and ['logs/train.log', 'logs/0/rank.log', 'checkpoints/best.pt', 'checkpoints/1/model.pt', 'checkpoints/500/model.pt'] are moved

**Cause.** A missing identity beside those names counted as damage, though nothing showed that a store had ever been there.

**Fix.** A folder that has files under `logs`, `checkpoints` or `restore` is refused, unless it has a store's identity, map, salt, manifest or blob logs. A store that joins checks this before it enters the map.

**Test.** `a_folder_with_a_users_files_in_the_stores_places_is_refused_untouched` in `crates/db/store`.

**Cost, and what is left.** Files that somebody puts into those folders of a store later are still the store's to delete.
