# A cleaning of the scratch folder uncovered the teams

**Who found it.** A model that tested `58d79661`.

**How it showed.** After `tablestack-teams-UID` was deleted, a running program read other teams' later inputs.

**Cause.** Linux takes a mount off a folder that is deleted, and the worker made a new folder of that name.

**Fix.** A worker ends the programs of the keepers that covered another folder, and waits until they have gone, before it starts a keeper. Their attempts have lost their folders anyway, and run again.

**Test.** `programs::realms::a_cleaning_of_the_scratch_folder_uncovers_no_team`.

**Cost.** If several worker processes share the scratch folder, each looks every 100 ms, so another's program can see the new folder for that long, or while its worker is paused.
