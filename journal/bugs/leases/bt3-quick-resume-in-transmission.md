# BT3: a quick pause and resume in Transmission withdrew running seeds

**Found by** a model that tested real clients, with `programs/quick-resume-jams-transmission`.

**How it showed.** 150 seeds were paused, and resumed three seconds later. From about a minute on, 90 of them were withdrawn while they ran. At 48d5d43a it had been 20.

**Cause.** Transmission sends its stops slowly, so most arrive when their torrents run again. One contradicted stop makes all others wait for a handshake, at one in two seconds.
A stop that was still waiting after 7.7 s was answered with a failure. Transmission then backs off, and sends the start only after its stop has succeeded.
After a minute the waiting checks were given up, and their stops were believed.

**Fix.** A stop that only waits for its check is answered with success. The start then comes at once, and has a later place, so the stop can no longer end its lease.
A stop that has been believed, and is not on disk in time, still fails.

**Cost.** For a minute after a contradiction, a true stop can be acknowledged up to a minute before it takes effect. A node that is killed in that time has lost it.
Transmission also shakes hands for a paused torrent, so [the check after a start](bt4-removed-during-a-restart.md) makes up only for those that were removed.

**Tests.** `TestSeedsThatTransmissionResumesBeforeItsStopsAreCheckedStayPublished` keeps 34 of 150 without the fix. With it the script lost none.
