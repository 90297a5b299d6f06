# Routers and mDNS

| Test | Change | What checks it now |
|---|---|---|
| `TestMessagesAreReadAsWritten` (host/mdns) | Removed with the two fixed messages | `TestAPeerAnnouncesItselfTwiceAndSaysGoodbye` reads the announcement back, and `TestEachQuestionGetsItsAnswer` the questions |
| `FuzzParse` (host/mdns) | It now feeds the responder too | It still fails if an answer would itself be answered. `TestOtherOpcodesAndErrorsAreIgnored` has a response with a question in it |
| The tests of host/portmap | Their mock may give several answers to a search, and `ensure` returns a second value | Their checks are unchanged |
| `TestHomes` (interop) | It has two more routers | Its checks are unchanged |
