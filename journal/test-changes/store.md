# Tests changed for large stores and large libraries

| Test or checker | Change | Why | Commit |
|---|---|---|---|
| `TestAnOwnerCannotMakeItsRecordPassForAnothers` | The forged twin now has the honest record's stamp, and in a second run one that differs as its point does. Before, its signature differed so. | Fingerprints are made of the number and 16 bits of the signature. | "storage: keep a large holder's records on disk" |
| `TestAPartImportsOnlyLowerPartsAndPurePackages` | The core may import `container/list`. | The cache of keys uses it. It has no I/O, locks or randomness. | the same |
| `node.has` in `internal/dht` | It calls `HoldsVersion`, which still compares whole records in memory, and stamps in a vault. | A vault cannot give a record at once. | the same |
| Tests in `publish`, `replication` and `storage` that went through `All`, `Salted` or `Strays` | They get each copy by its place. What they assert is the same. | Those now give briefs. | the same |
| `TestAPartImportsOnlyLowerPartsAndPurePackages` | The core may import `internal/snug`. | It has the pages of stubs and of packed rows, and is pure. | "publish: pack the rows of a library that are not in use" |
| `lab/powercut` | It reads an owner's row with `ledger.Decode`, and no longer as JSON by itself. | Rows are binary on disk. | the same |
| `whims.watch` in `internal/dht` | It gets each key that `Owned` yields from `Owns`. | `Owned` leaves out the records of resting rows. | the same |
| `TestNamesThatAreNotNeededDoNotPileUp`, and two tests in `publish` | They call `Trim` with a predicate, and `InPieces` for `Entries`. | The whole lists would not fit in memory. | the same |
