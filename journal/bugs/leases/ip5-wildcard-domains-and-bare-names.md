# IP5: addresses under some countries' domains were dropped, and a bare IPNS name was taken for content

**Found by** a model that tried inputs which users of similar programs report, in the cases `router-name-in-nepal` and `ipns-name-provided-as-content`.

**How it showed.** The router left out `/dns4/files.example.com.np/tcp/443/tls/ws`. `lanternway provide k51...` published a key that nobody would look for.

**Cause.** The public suffix list has only a wildcard for `.np`, which the domain alone does not match. And a name as Kubo prints it is a CID, with the codec `libp2p-key`.

**Fix.** The list is asked about a name below the domain. A CID with that codec is refused, with the message for any other IPNS name.

**Cost.** A key that was provided in that way is withdrawn by the CID that `lanternway list` shows.

**Tests.** `TestWhereAStrangerMaySendAProgram` and `TestWhatOnlyLooksLikeAKeyIsRefusedWithTheCause` each have a new case.
