# Z6: documented input was refused, an exit code was wrong, and the search minded case

**Found by** a model that tested the commands and the API, and one that tried reported inputs.

**How it showed.** What `provide --json` prints in a small community could not be piped back, nor Transmission 4.1's list. A late answer exited with 2. `ΟΔΥΣΣΕΑΣ` did not find `Οδυσσέας`.

**Cause.** A problem has its key only in `instance`, and Transmission's RPC specification now has `result` and `hash_string`. A time-out that the command itself noticed was blamed on the input. Lower case is not case folding.

**Fix.** Lists read those fields. Every time-out exits with 3. The search folds case, and maps letters with a stroke to plain ones.

**Test.** `TestAListIsReadAsProgramsPrintItAndEditorsSaveIt`, `TestATimeOutHasItsExitCodeWhoeverNoticesIt` and `TestASearchMindsNeitherCaseNorAccents`.

**Cost.** None.
