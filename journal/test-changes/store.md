# Tests changed for large stores and large libraries

| Test or checker | Change | Why | Commit |
|---|---|---|---|
| `TestAnOwnerCannotMakeItsRecordPassForAnothers` | The forged twin now has the honest record's stamp, and in a second run one that differs as its point does. Before, its signature differed so. | Fingerprints are made of the number and 16 bits of the signature. | 0a32f597 |
| `TestAPartImportsOnlyLowerPartsAndPurePackages` | The core may import `container/list`. | The cache of keys uses it. It has no I/O, locks or randomness. | the same |
| `node.has` in `internal/dht` | It calls `HoldsVersion`, which still compares whole records in memory, and stamps in a vault. | A vault cannot give a record at once. | the same |
| Tests in `publish`, `replication` and `storage` that went through `All`, `Salted` or `Strays` | They get each copy by its place. What they assert is the same. | Those now give briefs. | the same |
| `TestAPartImportsOnlyLowerPartsAndPurePackages` | The core may import `internal/snug`. | It has the pages of stubs and of packed rows, and is pure. | dd7f1a05 |
| `lab/powercut` | It reads an owner's row with `ledger.Decode`, and no longer as JSON by itself. | Rows are binary on disk. | the same |
| `whims.watch` in `internal/dht` | It gets each key that `Owned` yields from `Owns`. | `Owned` leaves out the records of resting rows. | the same |
| `TestNamesThatAreNotNeededDoNotPileUp`, and two tests in `publish` | They call `Trim` with a predicate, and `InPieces` for `Entries`. | The whole lists would not fit in memory. | the same |
| The mutant `no-rollback-guard` | Its edit matches the line as it now reads. | `seq` takes the record too. | after dd7f1a05 |
| `make full-store` | It has 16 requests out and not 8, and sends short records in lots until one is declined. It updates records until the oldest segment is deleted, and no longer 40,000 times. A hoard also ends once the node has declined records and taken none for 10 s. The bound is still 64 MiB, and **it fails**. | A store has over ten times the records, and frees segments in place of compacting a log. After six minutes the node becomes a client, whose refusals do not say that it is full. | e52e0354, and "lab: end a hoard once the node takes no more, even as a client" |
