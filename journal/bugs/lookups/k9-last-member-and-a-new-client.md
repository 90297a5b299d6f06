# K9: the last member stops serving when a new client comes

**Open.** It causes time-outs, and no wrong answer.

**Found by** the soak, in simulation: `lab/soak/testdata/soak-400.toml` with other seeds. Its accident mostly leaves one member of 30, and the lab then starts a client to ask for the records.

**How it showed.** At 4a70488 seeds 402, 406, 407 and 415 had `lost`, and 406 and 415 a storm. Every lookup that those violations name timed out or was refused as busy. At ed96d02, of the 24 seeds from 400 only 407 has `lost`, and none a storm.
But in five of them the survivor's records could not be had at times, long after the first half minute.

**Causes.**

- In 407 every follow-up falls to a client that started under half a minute before, and so [cannot yet tell the dead from the slow](r12-no-path.md).
- In the others the survivor has had no reply from a member for 30 s, and tries to join again through the client that has called on it. It cannot tell that one's reply from that of a member whom it does not list, which would show that its own link had been down.
  So it catches up, which takes 20 s among the dead, and says nothing of any key meanwhile. It also forgets who is silent, so its own lookups ask all the dead again, at up to 4,500 packets a second where there is no upload cap. That is the likely cause of the storms.
  It can happen again after each further 30 s without such a reply.

These runs also had false "not found", for keys that the survivor had never held. That is [fixed](x-newcomer-vouches-for-a-dead-home.md).

**Why it stays.** The survivor could disregard a reply from any caller whom it does not list, as it does for [its own pings](r6-cut-off-member.md). But a founder without its store and a member whose list has lapsed learn in just that way
that they must catch up, and would then answer from what they have. That would trade time-outs for wrong answers, and was not built.

**Test.** `TestTheLastMemberGoesOnServingWhenANewClientComes` in `internal/dht` is expected to fail.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
