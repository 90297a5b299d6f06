# Minting within 64 MiB, and how long is left

All figures are real: 10 seconds of `lanternway node` on two cores of a busy AMD EPYC, one run each. More threads than cores stand in for a larger machine's memory, though not for its speed.

## Memory
A first start took 230 MiB. The library allocates Argon2id's 256 KiB afresh for each try, and [we held a ballast](puzzle.md) so that the collector ran less often.

We guessed that a smaller ballast would do. In a bare loop it did on 2 threads, at 20 MiB. On 32 threads, ballasts of 16 and 32 MiB both reached 175 MiB, because
the miners allocate faster than a collection finishes. A memory limit would be a setting of the whole program, which a library must not touch.

So miners have their own Argon2id, of about 120 lines, which reuses its memory. Every check still goes through the library, and a fuzz test compares the two.

| | Threads | Peak resident | Processor time a try |
|---|---|---|---|
| 4aabb97 | 2 | 53 MiB | 175 µs |
| | 32 | 1,009 MiB | 266 µs |
| Now | 2 | 18 MiB | 212 µs |
| | 32 | 39 MiB | 186 µs |
| | 128 | 54 MiB | 217 µs |

The library has assembly for amd64 and ours has none, so on two such cores a mint is about a fifth slower. Miners share 12 MiB, which is 48 of them at the usual size. A network that
chooses a `memory_kib` above about 16 MiB cannot stay within 64.

## How long is left
Each try has the same chance, so the expected time that is left never shrinks. A countdown from the mean would reach zero in a third of all mints, and then have nothing to say.
The node measures its speed for a second, says once that this is a lottery and how long one mint in 20 takes, and then shows the true figure, which stays the same. The bar shows the chance
of having won by now. Many small puzzles would make a real countdown possible, but then every check would cost many hashes.
