# A cache that had missed one renewal vouched that there was no further one

**Found by** a tester of the core, once in 2,400 lookups on real processes. The cause was read from the code, and forced in a test.

**How it showed.** A hot key's page lacked a provider who renewed a record of 10 s, and had no cursor.

**Cause.** A cache relies on what the holders have said for half of the life that the record then had. But a reader may ask about a version that it has from another cache. The holders then show nothing, since they have nothing newer,
so the cache never learned when that version expires. For 30 s it went on saying that it had not been renewed.

That one lookup was not traced. It may also have been a [record that expired during the call](x-records-expire-between-pages.md).

**Fix.** A cache that has an earlier version asks the holders for anything newer than that, and so fetches the reader's too.

**Test.** `TestACacheThatHasMissedARenewalDoesNotVouchThatItWasTheLast` in `internal/dht/cache`.

**Cost.** One more record in the answers to such a check. A cache that has never had the owner still goes by the number alone. Such an owner is new, or the page is full and has a cursor.
