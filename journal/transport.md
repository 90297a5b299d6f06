# Transport: one NaCl box between static keys

## The problem
Nearly every peer in a lookup is a stranger, met for one request. There is no session to spread a handshake over, so the
cost of meeting a stranger is the cost of the protocol. We wanted one round trip, both ends authenticated, an established
construction, and 6,000 strangers a second from one core. That leaves 167 µs for everything, the kernel included.

## Options
Real measurements, on one Xeon server core with Go 1.26, median of three. Each is a whole exchange in memory: a 340-byte
request and an 1,100-byte reply. Bytes are what the construction adds, with the sender's key where it needs one.

| Construction | Asker, µs | Answerer, µs | Bytes, request / reply | Knows who asks | Forward secrecy |
|---|---|---|---|---|---|
| **Static-static box, a stranger** | **60** | **58** | 48 / 16 | yes | none |
| the same, a peer met lately | 4 | 4 | 48 / 16 | yes | none |
| Noise IK (`flynn/noise`) | 451 | 451 | 96 / 48 | yes | the reply |
| Noise IK, with the faster X25519 that we use | 216 | 216 | 96 / 48 | yes | the reply |
| HPKE base (`crypto/hpke`), reply under an exported key | 99 | 55 | 48 / 16 | no | if only the asker's key leaks |
| HPKE auth (`circl`), likewise | 108 | 82 | 80 / 16 | yes | if only the asker's key leaks |

Our rows include turning the peer's Ed25519 key into an X25519 one. The others were handed X25519 keys, which flatters them.

## Why the box
Noise IK misses the target before the first system call. HPKE base answers as cheaply as we do, but does not know who is
asking, so a signature would have to be added. HPKE auth is the real rival, at 1.6 times our cost for both ends. What decides
it is that both HPKE modes make a new ephemeral key for every request, so nothing can be cached. Upkeep is nearly all
between neighbours who talk for hours, and there the box is over 20 times cheaper.

A real node process answers 11,000 strangers a second on one core (`make bench`: 50,000 new keys, each asking once).

## What it gives up
- **Forward secrecy.** Whoever steals either peer's key can read all recorded traffic between the two. The records are
  public, but which keys a peer looked up is not. Those were told to dozens of strangers in any case.
- **Hiding the asker.** Its key is in the clear in each request, so an observer can follow a peer across addresses. IK hides it.
- **Resistance to key-compromise impersonation.** Whoever has a peer's secret can pose as anyone towards that peer. Records
  and receipts are signed, so they still cannot be forged.
- **Separate keys.** One key signs and, in its Montgomery form, agrees on secrets, as libsodium allows. That keeps a contact
  32 bytes shorter.
- **Cheap refusal of well-formed garbage.** A good header over noise costs us the key agreement. A flood of those costs
  CPU and no memory: 11 MiB at the peak of the flood in `make bench`.

## Amplification: padding, not tokens
A reply is at most three times its request, and the asker pads to make room. A lookup's request is 411 bytes, a request for
20 contacts 335, and a ping 103. An address token, as in QUIC's Retry, would save most of the padding but cost each stranger
a second round trip, and so about double the wait of a lookup. We did not build that; it is arithmetic.

## Wrong guesses
Noise IK's cost looked like the library's fault, since it derives the public key again in each exchange. Curing that only
halved it. The rest is the pattern's four key agreements at each end.
