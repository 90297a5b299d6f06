# After a raise, new holders learned the order of only a key's first 63 providers

**Found by** a tester of the core, on real processes.

**How it showed.** In a network with a raise, a key's holders were replaced and its first 70 providers withdrew. Every first page then lacked some of the ten oldest.

**Cause.** A reply there has 7 bytes of stamp, and requests were padded without them. So a page of a poll came one owner short, which was taken for its end. `Who`, `Compare` and `Store` lacked the same room.

**Fix.** Every request is padded for a stamp, since the asker may not know of a raise that the holder does.

**Test.** `TestPaddingMakesRoomForTheReply` in `wire` now allows for the stamp, and failed for those four.

**Cost.** Up to 3 bytes for a padded request. Earlier releases ignore them, and keep the bug in their own polls.
