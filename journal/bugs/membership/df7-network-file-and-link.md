# DF7: a raised file spoiled links, and an edited one kept a departed peer

**Found by** a model that tested the operator's tools, with `tending/raised-file-spoils-links` and `tending/edited-file-keeps-departed-name`.

**How it showed.** A member that had been given the community's file made links that named only itself. A member that had removed a departed peer and the count from its file, as the status advises, got that peer back and went on timing out.

**Cause.** A given file replaced all that the last link had told but its DNS names. So it erased too much in the first case, and too little in the second.

**Fix.** A file without peers keeps the last link's. A link that has the date of its count and no count has been edited, and is taken as it is.

**Cost.** If the user removes `counted` too, a departed peer with a name still comes back, until it is removed from the data folder's file as well.

**Test.** `TestOnlyAnEditedLinkErasesWhatALinkHasTold`. The third script of this row, `tending/kill-after-mint-makes-founder-doubt`, already passed.
