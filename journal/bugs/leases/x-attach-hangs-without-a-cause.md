# Attaching a client that hangs ended in "context deadline exceeded"

**Found by** a model that tested the commands.

**How it showed.** After a minute, `attach` printed Go's own error. By the code, for a paused Kubo it had no deadline at all.

**Cause.** A time-out was passed on as it came.

**Fix.** All three say that the client has not answered, and may be paused, busy or stuck. Each of Kubo's commands gets a minute.

**Cost.** None.

**Test.** `TestAClientThatHangsIsSaidTo` in `torrent`. Kubo's part has none.
