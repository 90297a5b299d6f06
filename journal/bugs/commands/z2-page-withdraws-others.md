# Z2: the page withdrew items that the user had not chosen

**Found by** a model that tried the page as a new user would.

**How it showed.** A double-click withdrew two rows. *Withdraw all* took `homefilms` with `films`, and matches that had come since. Of three pasted links, two became the first one's name. Sharing a file again took its address away.

**Cause.** The list was drawn anew between the clicks. The confirmation repeated the search. A link's name ran to the end of the text. An empty field was sent as an offer without addresses.

**Fix.** A withdrawn row keeps its place, and a second click does nothing. The confirmation lists the keys and takes just those, and a search that names a folder stands for that folder. Several links are refused as such. Without an address, a key that the node keeps publishing is left as it is.

**Test.** `TestADoubleClickWithdrawsOneItemAndKeepsThePlace`, `TestADoubleClickUnblocksOneOwner`, `TestWithdrawAllTakesJustWhatWasConfirmed` and `TestSharingDropsAndChangesNothingUnsaid`, in a browser.

**Cost.** To take an address away on the page, withdraw the file and share it again.
