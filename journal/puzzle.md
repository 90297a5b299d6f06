# Puzzle: Argon2id at 256 KiB, with the key as the nonce

## The problem
An identity should cost about a minute on a laptop, a chosen position far more, and a graphics card should not make either
free. But a lookup meets about 45 strangers and must check each before believing it, so a check has to be cheap.

## The shape
Minting draws random keys until the Argon2id hash of one, salted with the network, has enough zero bits. Other bits of the
same hash are the position.

- The position comes from the *output*. If it were a cheap hash of the key, an attacker would grind keys into place for
  nothing and pay only for those that it kept. Here every try at a position costs a whole mint.
- The key is the nonce. With a separate one, a key could have many positions, and every contact would have to carry the
  nonce. The price is a new key for each try: 13 µs, or 8% of the try.

## Options
Real measurements, on one Xeon server core with Go 1.26; one pass, one lane, garbage collection included. The third column
is the second times 45. For scale, the asker's key agreements in such a lookup take 2.7 ms.

| Puzzle | One check | Checks of one lookup | Checks a second |
|---|---|---|---|
| SHA-256 | 0.14 µs | 0.006 ms | 7 million |
| Argon2id, 8 KiB | 24 µs | 1.1 ms | 42,000 |
| Argon2id, 64 KiB | 55 µs | 2.5 ms | 18,000 |
| **Argon2id, 256 KiB** | **160 µs** | **7.2 ms** | **6,300** |
| Argon2id, 1 MiB | 580 µs | 26 ms | 1,700 |
| Argon2id, 8 MiB | 4.7 ms | 210 ms | 210 |
| Argon2id, 64 MiB | 55 to 68 ms | about 3 s | 16 |

SHA-256 is free to check, and is what graphics cards and mining chips do best. From 8 MiB up the checks are a visible part
of the wait, and each takes more memory than the rest of the node. 256 KiB is the largest size that keeps the checks within
three times the cost of the transport. It is a judgement: **we measured no graphics card**, and expect one to gain more at
256 KiB than at 1 MiB. Size and difficulty are in the network file, so a community can choose otherwise.

Checking every asker would leave no room for the 6,000 answers a second that we want, so a node answers first, and checks
only those whom it is about to believe, admit or store for.

## Difficulty: 20 bits
A node mints at 5,300 tries a second on one core and 16,000 to 19,000 on four (real, on a busy machine; we had no laptop).
2^20 tries are then about a minute on four cores. It is a lottery: one mint in 20 takes over three times as long.

By arithmetic, an identity costs 3.3 core-minutes, and 10,000 cost 23 core-days. One among a chosen key's closest 20, of
2 million, costs 100,000 mints, or 230 core-days. Work sets a price. It does not stop the brief's attacker.

## Wrong guess: that minting scales with cores
Four cores at first made 2,400 to 2,900 tries a second, *half* as many as one. The library allocates the whole 256 KiB for
each hash, so on a node's small heap the collector ran every few tries. Holding an untouched block while minting makes it
run less often: 4,600 tries a second with 8 MiB, 8,700 to 13,700 with 32 MiB, and 14,700 to 17,100 with 128 MiB. We hold
16 MiB for each core, and give it back afterwards. An Argon2id that reused its memory would make this needless, and [has since](minting.md).
