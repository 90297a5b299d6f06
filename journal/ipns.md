# IPNS, and a router for go-libp2p

## The problem

`ipfs name publish` reported success, and no other member could resolve the name, since the router answered 501. Pointers looked like the answer: a small signed value under a key.
But a pointer's key has its owner in it, and a resolver knows only the name, which is Kubo's key and not the node's. Kubo signs two things, provides and IPNS records, and neither names the node.
So nothing can prove which node speaks for a name, and whatever proof there is can be copied by whoever reads it.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A provider record under the name leads to the node, and its pointer has the value | Two lookups in a row. A Kubo's name is its peer ID, which is known long before it publishes, so ten strangers can take the senior places first, and a few hundred more win the lottery |
| The name's key is the record's owner | That would be the strongest: one version for each name, and no page to fill. But owners pay for quotas with work, and a name costs nothing. Storage, marks, repair and audits would each need to tell the owner from the payer |
| A key for each sequence number, which admits only that version or later | Nothing can be buried there. But numbers may jump and old keys expire, so it takes up to 64 lookups, or a lookup for each missed version |
| **Any owner, but holders verify the IPNS record** | Chosen. One lookup, and the core gains one check in `Record.Verify`. [The design](../docs/design/names.md) has what is left |

## What was wrong at first

- **A withdrawal needed no proof,** since it says nothing. But a holder dates an owner from its first record, live or dead. Strangers could have filed withdrawals under a peer ID, and come alive as its seniors
  once there was a version to copy. Forbidding withdrawals fails too: the record ties Kubo's peer ID to the node, and must go when the VPN drops. So a withdrawal carries the last IPNS record.
- **Checking only the signature is not enough.** An IPNS record has unsigned copies of its fields, and boxo refuses one in which they differ. A stranger could spoil those in a copy of the newest version, and every Kubo that was given that copy would fail.
  Serving only the signed part would cure it, but a program that compares what it put with what it gets would see a difference. So the copies are checked, and are dropped only from a record that would not fit.
- **A lease is put off while the machine sleeps.** For a name, that would have signed a record beyond the end of its IPNS record, which holders refuse.
- **The core's marks are for each owner,** so they do not stop a stranger's old version once the publisher's newer one has expired. The reader keeps a mark for each name too.

The envelope and its CBOR are read by 150 lines of our own. boxo would bring libp2p into the node, and what holders accept must not change with a library's release.

## The router for go-libp2p

It could have been boxo's HTTP client, pointed at a running node. That needs a second process, gives at most 8 addresses, and publishes a host's ID only when the host provides something.
The module calls the gateway's own code in the same process instead, so vetting, leases and records are written once.

## Measured

Two real Kubos 0.43.1 in the namespaces of `go test ./interop -run 'TestClients/Kubo_follows'`, on two cores, four times: `name publish` took 0.86 to 1.54 s, and the other Kubo had the new value 0.35 s later, the start of its command included.
