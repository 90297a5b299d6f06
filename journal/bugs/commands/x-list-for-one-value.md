# A list in the config file silently meant its last item

**Found by** a model that tested the operator's tools, from the code.

**How it showed.** A node started with two addresses under `listen`, and used only the second.

**Cause.** Each item of a list was given to the setting's flag in turn, also where the flag holds one value.

**Fix.** Several values for such a setting are refused, with the file's line.

**Test.** `TestScripts/settings`.
