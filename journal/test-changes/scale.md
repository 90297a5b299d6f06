# Tests changed for batches, cheaper lists and the light client

| Test or checker | Change | Why |
|---|---|---|
| The lab's `batch` event | Every key has a line with the receipts that its owner really got, and they are judged. Before, 20 keys were sampled, and their 8 closest honest holders stood in for the signers. Unsaved keys now count under `batches` and no longer under `publishes`. | Nothing had checked that a key of a batch has 8 of the closest 20. |
