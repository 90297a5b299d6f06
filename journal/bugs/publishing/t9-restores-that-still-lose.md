# T9: three ways in which a restored owner still loses a word (open, with T10 and T11)

**Found by** models that tested and fixed owners, from the code. The tests are in `internal/dht/lastword_open_test.go`, and are simulated.

| | How it shows | Cause | Options |
|---|---|---|---|
| T9 | After a lost disk, an announce is hidden from readers who saw the user's expired offer in the last 7 days | A program's word ranks 7 days behind, and neither the owner nor the holders remember the number | Without the lag, a program on an old disk undoes the user's word in a partition. Readers could tell the owner their mark, which takes a new message. Neither was built |
| T10 | An owner and a housemate are restored beyond a partition, and renew 600 keys. Afterwards 205 have lost a program's word, until it calls again | Repair displaces more versions than the 128 to 256 that a holder remembers in memory | Signing only after a settled inquiry was tried, and let the records of a community's last member lapse. Keeping displaced versions on disk was not tried |
| T11 | A list is given offline on a backup, under a slow clock. After another restart it loses to the forgotten word before it | That a word is undated is not on disk | With that on disk, a backup from such a moment would undo later words. It was not built |
