# Withdrawing a shared folder ended the offer of a file elsewhere

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** A file was provided with an address, and a folder with a copy of it was shared. `withdraw DIR` for that folder ended the offer too, and readers got "not found".

**Cause.** The command took every key that had an offer for one that had been provided from the folder. It could not tell otherwise, since the node keeps one path for each key, and the share had overwritten that.

**Fix.** A share leaves the name and the path of a key that the user has provided. `withdraw DIR` ends an offer only if that came from within the folder.

**Cost.** The node looks up each key that a share adds. Two offers still end with the folder: one that is made by the hash alone after the folder was shared, and one whose path an earlier release has overwritten.

**Tests.** `TestScripts/share`, and the story `offered` of the script `files/share`.
