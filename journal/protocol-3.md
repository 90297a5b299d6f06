# Protocol 3: one break of the wire, and what it must leave room for

## The problem

A record of protocol 2 had no field for what its owner meant. Whether it was to be renewed was hidden in `(seq − expires) mod 1000`, because
earlier builds refused any new field. Its addresses were already filled in, and several claims were merged into them. [The ledger](ledger.md) needs
all of that in the open. The wire may break only once, so the needs of large libraries, cheaper lookups, pointers and watches were weighed at the same time.

## The record

| Need | Choice | Cost | What else was weighed |
|---|---|---|---|
| A renewal must not outrank an edit | Two numbers, `edit` and `renewal`. Inside the node they are one of 64 bits | 3 bytes, and 2 more in each listed version | One number below 2⁵³ has 11 bits left beside a time in milliseconds. That is 17 minutes of renewals for a record of one second. Showing the time of signing as `seq` would let a reader see it fall, when a later edit replaces a later renewal |
| The intent | A claim for each writer, with its edit, its term and its addresses | 14 bytes a claim | A record for each writer: see [ledger.md](ledger.md) |
| A move in one publish | Templates, with the IPs in a field of their own and in the heartbeat | 7 bytes | No addresses at all, which turns one lookup into 21 |
| A wrong clock spoils no key | `issued` is its own field, and the edit may be in the future | 6 bytes | Deriving `issued` from the numbers, which is what made a future number invalid |
| A libp2p host's dozen addresses | 1,024 bytes, and each address is written without the end that it shares with the one before | 1 byte an address | A limit alone is not enough: twelve peer IDs are 492 bytes. Knowing multiaddrs in the core would do a little better, and tie the format to them |
| Held records outlast the upgrade | The first 83 bytes are unchanged, and a flag tells the forms apart | 35 lines | Nobody but an owner can sign a record again, so the old form must stay valid on the wire |

A default record grows from 157 bytes to 178. The twelve addresses of `TestADozenAddressesOfALibp2pHostFit` fit, with certificates.

A Store used to pay with padding for a reply with the longest record. At 1,024 bytes that would have added 86 bytes to each of 24 requests, so it pays for 768 as
before, and for all of it only when it tries again. A full store's reserve likewise promises room for 768, since 1,024 for each of 10,000 IDs would take 3 MiB more.

## Pointers

A record of an unknown kind makes its whole message malformed, so pointers were the one addition that could not wait. They are a third kind of key, and the value stands where the user's addresses would.
Numbers, renewal, withdrawal, audits, marks and quotas apply unchanged, and the core gained no rule.

A holder must be able to check that only the owner writes under the key, or strangers could fill its page. The first design hashed owner and label together, and put the label in the record for the holder to check.
A withdrawal would then have needed the label too, and every holder would have read it. The key is now half of the owner's key and half of the label's hash. A second owner for it costs 2¹²⁸ tries, and two labels that
collide cost their own owner 2⁶⁴ and harm nobody else.

## Adding to it later

A peer drops a kind of message that it does not know, and ignores whatever follows a body. So a new message or a new last field needs no break, as long as its sender has a way to go on without an answer.
These are designed and not built.

**Stores in bulk.** Among 2 million members hardly two keys of a library share a holder, so a signature over a batch gains nothing, and each record stays signed by itself. Where keys do share holders,
a new message can carry the `batch` that repair already uses, which writes each record as its difference from an earlier one, and be answered by one signature over a list of digests. A receipt for one
record is then that signature and the list. A delegate who stores for an owner needs nothing new in the record: a Store may come from anyone, and a receipt does not name who asked.
Audit is already by range, so confirming a library after a start costs bytes for each block and not for each key.

**Smaller lists.** A Find can gain a last field with a salt, which asks for keyed fingerprints in place of contacts. A lister that ignores it answers in full, which is still right.

**Heartbeats with a page.** A heartbeat is signed by itself and has the owner's IPs, so a holder or a cache can append some to an Answer.

**Watches.** A request to be told, and a notice that causes an ordinary lookup. Both are new kinds.
