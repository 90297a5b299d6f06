# The commands took any JSON for a node's answer, and missed a node at `http://0.0.0.0`

**Found by** a tester of the gateways, by reading.

**How it showed.** Where another program on the API's port answered 200 with JSON, `withdraw` reported success and `status --check` passed. With `api = "http://0.0.0.0:7400"`, which the node accepts, the commands got 401.

**Cause.** Any JSON object decodes as an empty reply. And the client turned an unspecified address into loopback only if it had no scheme.

**Fix.** A reply must have what every node puts in it. The commands read the setting as the node does.

**Test.** `TestAnotherProgramIsNoNode` in `api` and the CLI script `settings` failed before.

**Cost.** None.
