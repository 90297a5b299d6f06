# Single bugs

Each page says how one bug showed, its cause, its fix and what that cost. Pages are not rewritten when the code moves on, so one that
says "open" may have been closed since. [docs/bugs.md](../../docs/bugs.md) lists what is open now.

A name such as `k1-` is the code that the bug has in tests, and `x-` marks one without a code. [at-29c9538.md](at-29c9538.md) has the codes with
their states and tests at that commit, and [leads.md](leads.md) the suspicions that nobody had followed to the end. [leads-since-664b5929.md](leads-since-664b5929.md), [leads-since-da6697dd.md](leads-since-da6697dd.md) and [leads-since-da7dc983.md](leads-since-da7dc983.md) have the later ones.
Those on protocol 4 are about [the core](leads-core-protocol-4.md), [files and gateways](leads-files-and-gateways.md), [operators](leads-operators-protocol-4.md), and [addresses and owners](leads-addresses-and-owners.md).
Those on protocol 5 are about [the roll call](leads-roll-call.md), [its later fixes](leads-breaking-the-roll-call.md), [operators](leads-operators-protocol-5.md), [clients and pages](leads-clients-and-pages.md), and [the connectors](leads-breaking-the-connectors.md).

The scripts that pages name are mostly in `journal/bugs/scripts` at 48d5d43a, unless they were written after that. [scripts.md](../scripts.md) says which are kept.

## Keeping records

- [Newcomers still lifted a small side over the bar](holders/x-newcomers-pass-by-word.md)
- [A newcomer took its time from liars](holders/x-time-from-liars.md)
- [Lookups time out while a sole holder hands over under the least cap (open)](holders/x-slow-handover.md)
- [Newcomers and old rolls passed roll calls on a small side](holders/x-newcomers-fill-the-roll.md)
- [A newcomer was one more witness for the liars](holders/x-newcomer-witness.md)
- [A club whose folders had all moved settled its records too early](holders/moved-folders-settled.md)
- [A relay never passed on a long record that shared its key with a short one](holders/x-relay-drops-long-beside-short.md)
- [A member on a data folder of the first release waited for nobody](holders/first-format-missed-nobody.md)
- [LM2: full holders vouched for keys whose records they had no room for](holders/lm2-full-holders-deny-saved.md)
- [A founder that had started afresh vouched for the community that it joined (partly fixed)](holders/new-founder-vouched.md)
- [A founder on an image or an earlier release's backup denied saved keys](holders/x-first-day-image.md)
- [Newcomers that restarted forgot their doubt, and denied a saved record](holders/x-newcomers-forget-their-doubt.md)
- [Two members who do not know who is missing outvote the one who does](holders/x-outvoted-warning.md)
- [A club waits for a member that is on as a client](holders/x-turned-client.md)
- [A founder whose friends were behind routers timed out at a new address](holders/x-moved-founder-of-homes.md)
- [A restored founder that started before its network said "not found"](holders/x-restored-before-network.md)
- [A founder that was restored from its first day's backup said "not found"](holders/x-first-day-backup.md)
- [Eight new members end the doubt of a founder without its store](holders/x-eight-new-members.md), which [a lineage](../copies.md) has since cured
- [One liar ends the doubt about a paused holder's edits](holders/x-liar-ends-doubt.md)
- [A sole holder's records are denied just after it returns](holders/x-lapsed-holder-returns.md)
- [A restart made a full holder vouch for keys that it had declined](holders/x-restart-forgets-declined.md)
- [A newcomer's record ended a founder's doubt about its lost store](holders/x-newcomers-record-ends-store-lost.md)
- [A slow clock hid the edits that a member had missed](holders/x-slow-clock-hides-missed-edits.md)
- [An update from a later backup ended the doubt about its key](holders/x-backups-of-two-ages.md)
- [Liars who said "more" and sent nothing held up every join](holders/x-empty-replies-hold-up-joins.md)
- [Members who needed many sources named the wrong three](holders/x-holder-lost-among-sources.md)
- [Among nearly full neighbours, repair hardly reached a library of over 745 records](holders/x-library-above-the-tiers.md)
- [A member whose disk took writes again did not catch up](holders/x-no-catching-up-after-failed-disk.md)
- [A restart revived the doubt about a holder whose updates had all come from another](holders/x-restart-revives-paid-debt.md)
- [Three members who came back late outvoted six who knew that they were behind](holders/x-three-late-members.md)
- [U8: sleepers who returned with empty disks ended the doubt about the rest](holders/u8-unheard-holders-are-forgotten.md)
- [X: a holder's work grew with the square of the number of a key's homes](holders/x-aligning-homes-is-quadratic.md)
- [U3: a member spoke before it had caught up](holders/u3-speaking-before-catching-up.md)
- [U6: a small community's founder that has lost its store never says "not found" again](holders/u6-founder-doubts-for-good.md)
- [Members who came back said "not found" while all of a record's holders slept](holders/x-returners-deny-sleepers-records.md)
- [Members on empty disks served while the one holder was still filling them](holders/x-serving-while-the-holder-fills.md)
- [K1: a holder stopped offering copies when its range shrank, before anyone had them](holders/k1-stranded-copies.md)
- [K12: a full holder declined a longer update, and went on vouching for the version before it](holders/k12-declined-updates.md)
- [K4: a node served before it had caught up](holders/k4-serving-before-catching-up.md)
- [Members who all had much to catch up on waited for each other, and most lookups failed](holders/x-all-wait-to-catch-up.md)
- [A holder that reached both sides of a partition warned nobody](holders/x-bridged-holder-never-warns.md)
- [Newcomers did not wait for a holder that was too busy to say what it owed](holders/x-busy-holder-is-not-waited-for.md)
- [A holder whose cap was full warned nobody, or handed over too slowly to be waited for (partly fixed)](holders/x-busy-holder-never-warns.md)
- [An owner could make its record pass for another's in repair](holders/x-colliding-fingerprints.md)
- [Overloaded holders can warn everyone though nothing is wrong (open)](holders/x-crowded-holders-warn.md)
- [A holder that left in the middle of a hand-over used up the members' doubt](holders/x-doubt-used-up.md)
- [The first members to serve after a night settled lookups on their old versions](holders/x-first-to-serve-settle-alone.md)
- [A holder whose cap was full let readers go with old versions (partly fixed)](holders/x-full-holder-lets-old-versions-stand.md)
- [Holders with full disks declined a record, and went on vouching that there was none](holders/x-full-holders-vouch.md)
- [A partition that ended in two steps left members unaware of a holder](holders/x-healed-in-two-steps.md)
- [A holder that was down for 75 seconds in a hand-over was not waited for when it was back](holders/x-holder-restart-ends-the-wait.md)
- [A short pause of a holder made newcomers say that saved keys had nothing](holders/x-holder-that-was-only-away.md)
- [After a partition, and among newcomers, homes did not send readers on to the holder](holders/x-homes-that-did-not-lag.md)
- [Two members behind one dropped line make everyone doubt (open)](holders/x-housemate-warns-of-unsaved.md)
- [A holder that came on after the others was not waited for](holders/x-late-holder.md)
- [After members had moved, lookups timed out for 20 seconds](holders/x-movers-taken-for-late-holders.md)
- [After faults, members were unsure of all their keys for minutes](holders/x-one-doubt-for-all-keys.md)
- [Members who came back gave old versions while a holder handed over (partly fixed)](holders/x-returners-give-old-versions.md)
- [Members who came back called the roll before their lists had the holder](holders/x-roll-call-misses-holder.md)
- [In a small network nobody waited for a holder from beyond a partition](holders/x-small-network-no-doubt.md)
- [After all members restart, empty keys timed out for half a minute](holders/x-unsure-after-all-restart.md)
- [Members stayed unsure for 10 minutes, and keys without records timed out](holders/x-unsure-for-too-long.md)
- [Holders warned everyone of records that had never been saved](holders/x-warnings-without-absence.md)

## Publishing

- [A withdrawal is called saved on the smaller side of a partition](publishing/x-withdrawal-skips-roll.md)
- [A renewal on the small side of a partition was called saved](publishing/x-renewal-on-a-small-side.md)
- [CM3: the warning about an offer without an address gave way to a wrong one](publishing/cm3-warning-lasts-a-second.md)
- [LM5: withdrawn keys used up a library's limit, and keys with their own URLs take kilobytes](publishing/lm5-limits-of-a-library.md)
- [In a replica set of over 40 members, a record was called saved without the closest](publishing/x-dense-home-false-saved.md)
- [T10: holders forgot the versions that a restored owner had displaced](publishing/t10-displaced-versions-forgotten.md)
- [T11: a list that was given offline under a slow clock loses to an earlier word (no design can avoid it)](publishing/t11-unsent-word-with-a-slow-date.md)
- [T12: among under 8 members, a restore can take a pointer back](publishing/t12-pointer-goes-back-among-few.md)
- [T13 and T14: a program's word ranks too high for one restore, and out of reach for another](publishing/t13-t14-programs-lag.md)
- [One start without the identity dropped all offers for once](publishing/x-new-identity-drops-offers-for-once.md)
- [Leads on owners that could lose or undo a word, and what came of each](publishing/x-leads-on-owners.md)
- [A backup that was restored while all others were off took a pointer back](publishing/x-lone-restore-takes-pointer-back.md)
- [One start without the identity erased all pointers](publishing/x-new-identity-erases-pointers.md)
- [A failed call for once lifted a backup's word on three holders' say](publishing/x-three-holders-lift-old-word.md)
- [X: a publish took members with slow disks for gone](publishing/x-slow-disks-taken-for-gone.md)
- [A publish that ran out of time in a crowd did not tell of the attack](publishing/x-timed-out-publish-hides-attack.md)
- [S4: "saved" rested on liars alone](publishing/s4-saved-on-liars-alone.md)
- [T1: a restored backup overwrote saved updates](publishing/t1-backup-undoes-updates.md)
- [T2: an owner's number fell, and earlier readers could not find its record](publishing/t2-number-falls.md)
- [T3: a PUT got 200, and what was saved was a withdrawal](publishing/t3-put-saves-withdrawal.md)
- [T4: a call for once that had failed took effect](publishing/t4-failed-once-takes-effect.md)
- [T5: a failed call for once took a pointer's readers back](publishing/t5-pointer-goes-back.md)
- [T6: migration guessed wrongly what an offer was](publishing/t6-migration-guesses.md)
- [T7: audits stalled before they had mended a library](publishing/t7-audits-stall.md)
- [T9: after a lost disk, a program's record was hidden from earlier readers](publishing/t9-program-ranks-below-marks.md)
- [X: a failed PUT for once could stand under one hash of a hybrid torrent](publishing/x-hybrid-once-half-made.md)
- [X: an owner with only IPv6 never saved some keys](publishing/x-ipv6-owner-never-saves.md)
- [P1: after a restore from a backup, a list was called saved and nothing was sent](publishing/p1-old-disk-trusted.md)
- [P10: offers for once came back, or ended early](publishing/p10-offers-for-once.md)
- [P11: liars kept publishes from being saved](publishing/p11-liars-block-saving.md)
- [P12: all holders of an update die, its owner lives, and an older copy is served](publishing/p12-update-outlived-by-older-copy.md)
- [P13: a PUT got 200 while its intent was not on disk](publishing/p13-acknowledged-before-on-disk.md)
- [P2: a store did not say whose it was](publishing/p2-whose-store.md)
- [P3: "saved" without 8 of the closest 20](publishing/p3-saved-without-the-closest.md)
- [P4: after a sleep or an outage records stayed expired, and were listed as saved](publishing/p4-expired-and-listed-as-saved.md)
- [P5: among few members most of a library expired](publishing/p5-few-members-starve-renewals.md)
- [P7: a record was called saved with its address left out](publishing/p7-saved-without-address.md)
- [P8: a member that was cut off said "the withdrawal is in effect"](publishing/p8-findable-on-own-receipt.md)
- [P9: a failed withdrawal was never tried again if the owner had lost its store](publishing/p9-withdrawal-dropped.md)
- [R12: a withdrawn record came back, since its withdrawal was kept for too short a time](publishing/r12-forgotten-offer-returns.md)
- [R12: an owner did not notice a second collapse](publishing/r12-second-collapse.md)
- [An owner panicked after it had disowned a version that it was watching](publishing/x-disowned-watch-panics.md)
- [After a failed call for once, an announce ended the offer that was saved before it](publishing/x-failed-call-ends-saved-offer.md)
- [After a restore, a failed call for once brought back an offer that had been withdrawn](publishing/x-failed-call-revives-withdrawn.md)
- [An announce published an offer for once that had failed long before](publishing/x-failed-offer-comes-back.md)
- [In a small community, a member went on saying that most members were silent after they were back](publishing/x-findable-stuck-as-silent.md)
- [Members that had become clients kept their home from saving anything](publishing/x-former-members-block-saving.md)
- [A withdrawal that met a full disk was forgotten at the next restart](publishing/x-full-disk-forgets-withdrawal.md)
- [With 12 of 20 members' disks full, a publish timed out](publishing/x-full-disks-time-out.md)
- [After a pause, a call that had been given up undid the one that followed it](publishing/x-given-up-call-overtakes.md)
- [An offer that was withdrawn under an earlier release came back](publishing/x-going-back-revives-withdrawn.md)
- [A renewed record that had lapsed once waited behind a whole library](publishing/x-lapsed-waits-behind-library.md)
- [A library in the queue kept a short-lived record from being renewed](publishing/x-library-starves-renewals.md)
- [A list that was signed right after the holders' restore hid what they had lost](publishing/x-list-hides-restore.md)
- [A withdrawal that was numbered too low still lost, unless three fifths of the members were silent](publishing/x-low-withdrawal-still-loses.md)
- [What was published while one of two members was off was lost when they changed places](publishing/x-members-take-turns.md)
- [After a restart, a library that was given again went ahead of new keys and withdrawals](publishing/x-new-files-wait-behind-library.md)
- [A node's own calls held its renewals to a twentieth of the cap](publishing/x-own-calls-starve-renewals.md)
- [Overlapping offers of one key took its number 10 minutes ahead, and then failed](publishing/x-quick-puts-run-ahead.md)
- [A restored owner's repeated list replaced later versions, but was seldom checked on](publishing/x-relist-not-pressing.md)
- [After a library was given again, its owner did not notice that the only holder had lost new keys](publishing/x-relisted-library-blinds-watch.md)
- [Renewals kept a list of withdrawals or changes waiting until its keys expired](publishing/x-renewals-starve-changes.md)
- [After a restart, a reinstalled owner gave up its saved offer for an earlier one (partly fixed)](publishing/x-restart-heeds-earlier-offer.md)
- [After a restart, brief records expire if their owner makes several lookups a second (open)](publishing/x-restart-lapses-under-lookups.md)
- [After a restart, a capped owner's saved records expired at their first renewal](publishing/x-restart-lets-library-lapse.md)
- [A backup that was restored elsewhere renewed the old address](publishing/x-restore-at-another-address.md)
- [A restore ended a renewed offer because a client had stopped since the backup](publishing/x-restore-ends-changed-offers.md)
- [A restore ended renewed offers that had never been changed](publishing/x-restore-ends-unchanged-offers.md)
- [A restore while a key's holders were away undid a withdrawal (partly fixed)](publishing/x-restore-in-an-outage.md)
- [A backup that was restored elsewhere renewed the old address, if the backup's offer had a typed one](publishing/x-restore-keeps-old-ip.md)
- [After a restore, a later offer for once was renewed](publishing/x-restore-renews-offer-for-once.md)
- [After a restore, an address that had been taken out was renewed again](publishing/x-restore-revives-dropped-address.md)
- [After a restore, announces revived withdrawn offers of a library](publishing/x-restored-library-revives-withdrawn.md)
- [After a restore, a list was called saved while absent holders had its withdrawal](publishing/x-restored-list-false-saved.md)
- [A failed offer for once took the place of a saved one](publishing/x-retried-failed-call.md)
- [Updating the same list again hid the holders' restore](publishing/x-same-list-hides-restore.md)
- [A second restore within an hour left all but 32 updates stale](publishing/x-second-restore-unswept.md)
- [An owner on an empty disk signed a lower number than it had returned](publishing/x-signs-below-its-own-mark.md)
- [An owner on a slow line let most of its library expire](publishing/x-slow-line-lets-library-expire.md)
- [Under 8 members, an owner did not offer again what its holders had lost](publishing/x-small-community-loses-updates.md)
- [An owner that had restarted did not notice that a small community's only holder had lost its new keys](publishing/x-sole-holder-restored.md)
- [A community's only member published three keys in two seconds](publishing/x-sole-member-publishes-slowly.md)
- [The subnet limit was said to apply to receipts, and does not](publishing/x-subnet-limit-ignored-for-receipts.md)
- [After an upgrade, a user's offer for once was published for a second lifetime](publishing/x-upgrade-prolongs-offer-for-once.md)
- [A reinstalled owner's saved withdrawal lost to its earlier offer (partly fixed)](publishing/x-withdrawal-numbered-too-low.md)
- [While a list was withdrawn, records that had lapsed were not renewed](publishing/x-withdrawals-starve-lapsed.md)

## Lookups

- [Saved keys are denied by a roll that is too low](lookups/x-roll-too-low.md)
- [A light client with an early link denied what was saved beyond a partition](lookups/x-light-client-with-an-early-link.md)
- [A cursor that was given for want of a roll call led to a time-out](lookups/x-cursor-led-nowhere.md)
- [A spot check calls a page whole during a partition](lookups/x-spot-check-skips-roll.md)
- [A reader on a small side returns a withdrawn record as settled](lookups/x-small-side-settles.md)
- [Newcomers on one side of a partition defeated the roll call](lookups/x-newcomers-on-a-small-side.md)
- [A light client denies what is saved beyond a partition](lookups/x-light-clients-deny.md)
- [A hot key's page can lack a new owner, and have no cursor](lookups/x-cached-whole.md)
- [Members who count on both sides of a partition let a saved key be denied](lookups/x-both-sides.md)
- [Placed IDs can deny a key while the members of a small network are slow](lookups/x-placed-and-slow.md)
- [A lookup that began with a young list timed out though most members had answered](lookups/list-comes-of-age-during-a-lookup.md)
- [LM3: a busy reader left live owners off a page, and called it whole](lookups/lm3-busy-reader-drops-owners.md)
- [A verifying client called a page whole that lacked a live owner](lookups/x-gateway-behind-hides-owner.md)
- [A gateway that woke from a sleep gave its old answers as fresh](lookups/x-gateway-sleeps.md)
- [Seven members and a newcomer save beyond a partition, and the rest deny it](lookups/x-joined-side.md)
- [Q2: six ways to "not found" went around the rule of evidence](lookups/q2-exits-beside-the-rule.md)
- [Q3: the deadline let a far copy stand in for a member who was busy](lookups/q3-far-copy-beside-a-busy-member.md)
- [Q9: quick liars settled lookups in the first seconds of an overload](lookups/q9-late-peers-and-placed-ids.md)
- [Q9: an old version ended the tries to reach a blocked survivor](lookups/q9-liars-end-the-relays.md)
- [Members who were off used up their subnet's places, and hid its survivor](lookups/x-subnet-hides-survivors.md)
- [Polls that were never made let the small side of a partition deny records](lookups/x-unmade-polls-deny-records.md)
- [W5: watches cost too much in an outage, and keep a needless cursor after it](lookups/w5-watches-in-an-outage.md)
- [Q1: long records had a reader take honest holders for liars](lookups/q1-long-records-frame-holders.md)
- [Q2: holders who were not heard counted as having nothing](lookups/q2-silence-taken-for-absence.md)
- [Q3: a timer ended a lookup with the liars' answer](lookups/q3-timers-ended-lookups.md)
- [Q4: a bulk lookup left out live owners](lookups/q4-list-leaves-out-owners.md)
- [Q7: one liar had readers send datagrams to loopback and the LAN](lookups/q7-source-at-private-address.md)
- [The lab and the audit passed runs that denied saved records](lookups/x-checkers-pass-denials.md)
- [X: a reader with only IPv6 got old versions, or nothing, from a community that has IPv4](lookups/x-client-of-the-other-ip-version.md)
- [X: a light client finds nothing while half of a small community is off](lookups/x-light-client-while-half-are-off.md)
- [X: after most members had left, IPFS peers and version 2 hashes could not be found](lookups/x-second-key-never-asked.md)
- [K9: the last member stops serving when a new client comes](lookups/k9-last-member-and-a-new-client.md)
- [K9: the last surviving signer was passed over](lookups/k9-last-survivor.md)
- [K9: after a disaster, a newcomer took up to a minute to get its list](lookups/k9-newcomers-after-a-disaster.md)
- [K9: chance in the polls kept the last survivor from being found](lookups/k9-polls-after-a-collapse.md)
- [R1: a reader went back past a withdrawal that it had seen](lookups/r1-withdrawals-unmarked.md)
- [R10: a reader's marks hid a live record](lookups/r10-marks-hide-records.md)
- [R12: lookups among the dead filled the survivors' upload caps](lookups/r12-lookups-among-the-dead.md)
- [R12: a newcomer among known liars went by its own word](lookups/r12-newcomer-trusts-itself.md)
- [R12 and K9: what the soak still finds after a disaster](lookups/r12-no-path.md)
- [R12: three tests failed when the dice were rolled again](lookups/r12-tests-on-other-dice.md)
- [R2: a holder that was put out took what it had listed with it](lookups/r2-holders-put-out.md)
- [R6: a member whose link was down answered from its own store](lookups/r6-cut-off-member.md)
- [R6: while a whole home caught up, one liar had its records called not found](lookups/r6-home-catches-up-beside-a-liar.md)
- [R6: members who took over a silent home said that its keys had nothing](lookups/r6-silent-home.md)
- [R8: where the honest members are starved or flooded, the Sybils are all that is heard](lookups/r8-only-sybils-are-heard.md)
- [R9: a lookup that overlapped an update and a second lookup left the owner out](lookups/r9-overlapping-lookups.md)
- [Bluffers who were most of a home hid a key by answering the roll call](lookups/x-bluffers-answer-the-roll-call.md)
- [One owner's withdrawal kept a reader from all of a key's records](lookups/x-hidden-owner-blocks-key.md)
- [Just after a home had died, a reader who was blocked from its survivor was told "not found"](lookups/x-hollow-home-not-found.md)
- [A reader of a popular key went back past a withdrawal that it had seen](lookups/x-live-owners-crowd-out-marks.md)
- [A newcomer at the edge of a dead home said that its keys had nothing](lookups/x-newcomer-vouches-for-a-dead-home.md)
- [A reader with one IP version missed what was saved through the other](lookups/x-one-ip-version-misses.md)
- [A reader that was paused, or waited for presence, left out an owner who had renewed](lookups/x-outlived-version-hides-renewal.md)
- [The records of a last signer that had become a client were never found](lookups/x-signer-becomes-client.md)
- [A slow survivor that had missed one request was not waited for](lookups/x-slow-holder-missed-once.md)
- [What only a slow member held was never found](lookups/x-slow-holder-never-heard.md)
- [Five soak seeds denied saved records](lookups/x-five-seeds-deny.md)

## Pages, crowds and caches

- [PG2: the oldest providers lose their places on the first page when members join](pages/pg2-joins-cost-seniors.md)
- [An answer that lost a record on its way passed for a whole one](pages/x-expiry-on-the-way-passes-for-whole.md)
- [Q9: a few quick listers hid a crowded key's elders](pages/q9-few-listers-hide-the-elders.md)
- [Q9: old versions beside crowds, early ends of walks, and short pages](pages/q9-what-is-left.md)
- [Q9: among many liars, first pages left out the oldest providers](pages/q9-withholders-raise-the-bar.md)
- [New: a walk through caches passed over saved owners](pages/x-cached-cursor-skips-owners.md)
- [Q5: liars overtook a new IPNS name, and readers then got its old value](pages/q5-new-name-is-overtaken.md)
- [Q6: eight liars were given every spot check of a key](pages/q6-liars-take-spot-checks.md)
- [K10: a key's first providers lost their places for good](pages/k10-seniors-lost.md)
- [K11: providers whose copies came by repair got under half their share of pages](pages/k11-sources-after-repair.md)
- [K2: a network that had shrunk took every key for attacked](pages/k2-shrunk-network.md)
- [N9: a large minority of liars can take half of a first page](pages/n9-padded-pages.md)
- [R11: up to 7% of `online-day`'s pages lacked an owner](pages/r11-seniors-drift.md)
- [R12: known liars chose who was on a first page](pages/r12-liars-choose-the-page.md)
- [R3: 404 for a key with live providers, when its first page was dead](pages/r3-dead-first-page.md)
- [R4: one liar had the cursor skip owners](pages/r4-cursor-skips.md)
- [R5: caches vouched for what they had not heard](pages/r5-caches-vouch.md)
- [Holders that had only been switched off took a key's first providers' places away](pages/x-absent-holders-lose-seniors.md)
- [A cache that had missed one renewal vouched that there was no further one](pages/x-cache-misses-a-renewal.md)
- [A hot key's first pages were short once an owner had left](pages/x-cached-pages-lack-spares.md)
- [When most of a key's holders came back on empty disks, its first providers lost their places](pages/x-empty-disks-lose-seniors.md)
- [Records that were always about to expire made a hot key unreadable](pages/x-hot-key-rechecks.md)
- [In a flash crowd, liars chose who was on a key's first pages, and some pages were nearly empty](pages/x-liars-win-a-swamped-election.md)
- [One reader could make a key hot, and a forger could use up a reader's places](pages/x-one-reader-and-a-forger.md)
- [With no fault, a popular key's pages lost providers](pages/x-popular-key-short-pages.md)
- [After a raise, new holders learned the order of only a key's first 63 providers](pages/x-raise-loses-seniors.md)
- [The cursor passed owners whose records had expired while a call waited](pages/x-records-expire-between-pages.md)
- [A reader took Sybils from far around a group of caches for a quorum of it](pages/x-sybils-from-far-around-a-group.md)

## Joining, links and addresses

- [A fifth of liars stopped all saving after a night](membership/x-liars-claim-a-roll.md)
- [`forget` did too much or nothing beside newcomers](membership/x-forget-and-newcomers.md)
- [A club whose members all answer saves nothing, because a roll is too high](membership/x-roll-too-high.md)
- [The last members to upgrade denied what the first had saved](membership/x-first-roll-after-upgrade.md)
- [The wait for missing members outlasted the longest lifetime](membership/roll-waited-too-long.md)
- [`forget` did not lower the roll](membership/forget-kept-the-roll.md)
- [A fifth of the members chose a home's address by faking a pool](addresses/x-liars-faked-a-pool.md)
- [Without DHCP, a client's stop withdrew the user's offer too](addresses/x-offer-ended-with-a-lease.md)
- [A machine whose link had been down kept its old IPv6 address](addresses/x-reconnect-kept-old-ipv6.md)
- [Two clients can make a member with a forwarded port step down](addresses/x-two-silent-clients.md)
- [On a slow line, a withdrawal for lack of an address was sent without end](addresses/x-withdrawal-never-finished.md)
- [A good link was ignored after a `join` with an old one](membership/x-link-given-again-is-ignored.md)
- [Saved records were withdrawn while one IP version was merely unknown](addresses/ad1-unknown-address-withdraws.md)
- [A home kept its old IPv6 address, and that held up the new IPv4 one](addresses/ad2-old-ipv6-address-stands.md)
- [Behind a pool of addresses, a node kept the address that it had left](addresses/ad2-pool-keeps-dead-address.md)
- [After a restore, a node kept publishing its old IP](addresses/ad2-restored-node-keeps-old-ip.md)
- [A housemate's knock made a member of a laptop that no stranger could reach](addresses/ad4-housemate-opens-a-node.md)
- [A member whose forwarding was lost served for good](addresses/ad4-proof-never-aged.md)
- [A member with an open port called itself closed](addresses/ad5-open-port-called-closed.md)
- [A late heartbeat took back a move](addresses/ad6-late-heartbeat.md)
- [With a program published, a move took 20 s to show](addresses/ad6-program-delays-new-address.md)
- [A neighbour made a home "unreachable", and light clients timed out on a LAN](addresses/ad7-neighbours-and-lans.md)
- [A stop removed another machine's mapping, and mappings piled up](addresses/ad7-upnp-mappings.md)
- [DF4: a new identity in an old folder founded a network of its own](membership/df4-new-identity-forgets-community.md)
- [DF7: a raised file spoiled links, and an edited one kept a departed peer](membership/df7-network-file-and-link.md)
- [A start with the first link dropped the peers that `join` had kept](membership/restart-undoes-join.md)
- [S2: a home that Sybils had filled stood in for a newcomer's one honest guide](membership/s2-dense-home-for-a-guide.md)
- [A light client without a usable count trusted whoever answered](membership/x-light-client-without-a-count.md)
- [A link that was made while all were off named only its maker's first contacts](membership/x-link-forgets-members.md)
- [Time ended a newcomer's doubt, and its hearing of its bootstrap peers](membership/x-time-ends-doubt.md)
- [S1: newcomers counted each other towards the size in their link (partly fixed)](membership/s1-newcomers-count-each-other.md)
- [S10: one bootstrap peer that left long ago stops a newcomer without a link (open)](membership/s10-stale-bootstrap-peer.md)
- [S2: a newcomer without a count trusted whoever answered (partly fixed)](membership/s2-only-liars-answer.md). The rest is [a limit](../vouchers.md#s2-is-a-limit)
- [S3: twenty IDs around a key told a light client the network's size](membership/s3-light-client-believes-size.md)
- [S5: a member with an open port called itself unreachable for half an hour](membership/s5-open-port-in-doubt.md)
- [S6: liars got half of the places in links](membership/s6-sources-fill-invitations.md)
- [S7: a moved founder invited to its old address, and its second machine could do nothing (partly fixed)](membership/s7-moved-founder.md)
- [S9: a light client with only IPv6 times out where most members have only IPv4 (open)](membership/s9-ipv6-light-client.md)
- [A founder in a VPN put its machine's own address in links](membership/x-link-shows-home-address.md)
- [X: after a raise at short notice, the few who had taken it up could not look up](membership/x-raised-members-time-out.md)
- [A link to a dozen members failed while four were on](membership/x-small-link-at-night.md)
- [K5: a founder that lost its store served as a network of one](membership/k5-founder-without-its-store.md)
- [K6: an announcement was dropped, and not repeated for 20 minutes](membership/k6-dropped-announcements.md)
- [K7: after a raise at short notice, newcomers listed only each other](membership/k7-short-raise.md)
- [N3: members did not follow a bootstrap name to its new address](membership/n3-moved-name.md)
- [N4: a dead IP version or address was never given up, and replies left from the wrong address](membership/n4-dead-addresses.md)
- [N5: a founder that was cut off passed its health check](membership/n5-cut-off-founder.md)
- [R12: honest members were voted to a Sybil's address, where it said "busy" for them](membership/r12-voted-to-a-liars-address.md)
- [R7: a link that was made after a disaster let the Sybils pass for the network](membership/r7-link-after-a-disaster.md)
- [R7: a newcomer who heard only Sybils took them for the network](membership/r7-newcomer-among-sybils.md)
- [The bootstrap line named an address at which the node could not be reached](membership/x-bootstrap-line-is-shut.md)
- [Sybils got past a newcomer's test of density by naming honest IDs](membership/x-borrowed-names.md)
- [A link from a community's early days kept newcomers from saving](membership/x-early-link-never-saves.md)
- [Members whose routers filter IPv6 were taken for gone](membership/x-filtered-ipv6-silences-members.md)
- [A founder's first invitation came with a warning that it may not work](membership/x-first-invite-warns.md)
- [A second node in the home hid an outage from a member](membership/x-housemate-hides-outage.md)
- [Two members in one home voted each other to a private address](membership/x-housemates.md)
- [A link that was made while no member answered named only its maker](membership/x-invite-while-nobody-answers.md)
- [Knocks used up the calls by which a newcomer finds its way off an island](membership/x-knocks-use-up-call-backs.md)
- [Two islands on one LAN could take an hour to merge](membership/x-lan-islands.md)
- [A newcomer on a LAN said "not found" in its first second](membership/x-lan-newcomer-false-not-found.md)
- [A member whose bootstrap name resolved late served as a network of one](membership/x-late-dns.md)
- [A link named its peers in one IP version only](membership/x-link-lacks-ipv6.md)
- [A member's link lost the founder's DNS name](membership/x-links-lose-dns-names.md)
- [A bootstrap node that was moved with only its identity founded a second network (partly fixed)](membership/x-moved-founder-founds-island.md)
- [A member whose datagrams did not get out passed its health check](membership/x-mute-member-healthy.md)
- [Members who started with a new link after a night timed out while most were off (partly fixed)](membership/x-new-link-in-the-morning.md)
- [An old link undid a raise at every start](membership/x-old-link-undoes-raise.md)
- [A newcomer used up its polls before it had a list, and a publisher waited for members who had signed](membership/x-polls-spent-before-the-list.md)
- [A port stayed mapped after a stop, and an old mapping shut the node out](membership/x-port-mappings.md)
- [A new link or network file took away the founder's DNS name](membership/x-raise-drops-dns-name.md)
- [A member that took up a raise on an empty disk stayed listed without its stamp](membership/x-raise-on-empty-disk.md)
- [A founder that started while it was cut off passed its health check](membership/x-restarted-founder-healthy.md)
- [A restarted member believed the liars' size, and served without catching up](membership/x-restarted-member-believes-size.md)
- [A member stayed a client after its router had restarted](membership/x-router-restarts.md)
- [A quarter of the members could vote a peer to a false address, and hold up its publishes](membership/x-saved-up-votes.md)
- [Two founders who had lost their stores formed an island](membership/x-two-founders.md)
- [A node that had not joined made a link to an island](membership/x-unjoined-node-invites.md)
- [Where its own port was taken, a node left a mapping behind after each failed check](membership/x-upnp-mappings-pile-up.md)
- [N4: an address stayed announced after it had died, if few members had its IP version](membership/dead-address-in-a-rare-ip-version.md)
- [The only member moved, and one client never found it again](membership/moved-founder-called-its-client.md)

## Who is online

- [CR1: a popular key crashed the nodes that looked it up](presence/cr1-popular-key-crashes-readers.md)
- [A stopped owner stayed unknown when 6 of 18 members had stopped too](presence/x-six-gone-of-eighteen.md)
- [Q8: a third of the witnesses made a running owner offline](presence/q8-a-third-of-the-witnesses.md)
- [Q8: a replayed heartbeat took back a move](presence/q8-replay-takes-back-a-move.md)
- [`find` called a URL on another host unreachable because of its owner's router](presence/x-url-called-unreachable.md)
- [Q8: running owners were called offline, and a blocked owner hid the one who was online](presence/q8-running-owners-called-offline.md)
- [N1: a running peer was called offline](presence/n1-running-peer-offline.md)
- [A flood from forged addresses had a running node shown as offline](presence/x-flood-makes-peer-offline.md)
- [In a partition, running owners are called offline (open)](presence/x-offline-across-a-partition.md)
- [A running owner was called offline by a reader who had only the other IP version](presence/x-offline-in-the-other-ip-version.md)
- [After most members had stopped, some stopped owners stayed unknown (open)](presence/x-stopped-stays-unknown.md)

## Watches

- [A watch on the small side of a partition went on denying a saved record](watches/x-watch-on-a-small-side.md)
- [A watch that had once read later pages missed the notice of a change to its first](watches/x-later-pages-use-up-tokens.md)
- [LM4: many callers of the same keys kept their watches from ever settling](watches/lm4-shared-watches-never-settle.md)
- [PG1: a watch that asked who is online did not cover the pages that decided its own](watches/pg1-watch-misses-online-provider.md)
- [W1: watches of popular keys went deaf, with no fault and no liar](watches/w1-deaf-on-popular-keys.md)
- [W2: a watch did not mend its page](watches/w2-page-not-mended.md)
- [W3: with 1,024 idle watches, every bulk lookup timed out](watches/w3-watches-stop-lists.md)
- [W4: a watch said that there was no more, and was silent while cut off](watches/w4-no-more-and-no-word.md)
- [X: the first fix of watches hid online owners, missed a quick return and cost too much](watches/x-first-fix-of-watches.md)
- [A watch missed a change of a key that caches served](watches/x-watch-reads-old-caches.md)

## Clocks

- [Heavy loss ended a close count of clocks too soon](clocks/x-loss-ended-a-close-count.md)
- [S8: a node whose clock was refused passed every health check](clocks/s8-refused-clock-looks-healthy.md)
- [A slow clock had records saved that had already expired](clocks/x-slow-clock-saves-expired.md)
- [T8: offers for once lost their lifetime to a slow clock or a partition](clocks/t8-once-shortened.md)
- [K3: five minutes with a fast clock erased records and marks](clocks/k3-fast-clock.md)
- [P6: a key that was tried with a fast clock could not be provided or withdrawn](clocks/p6-fast-clock-spoils-keys.md)
- [A clock in doubt still ended Kubo's leases in two ways](clocks/x-carry-and-sleep-under-doubted-clock.md)
- [In a small community, the vote on the clock stopped the wrong member](clocks/x-clock-in-small-communities.md)
- [A reader and an owner whose clocks were both tolerated disagreed about a record](clocks/x-clocks-apart-false-not-found.md)
- [A running peer was called offline by a reader whose clock was over 11 minutes from its own](clocks/x-clocks-apart-false-offline.md)
- [A clock that had been fast for seconds left a node without members for minutes](clocks/x-corrected-clock.md)
- [After a fast clock was corrected, an owner did not watch what it signed next](clocks/x-fast-clock-crowds-watch.md)
- [Five seconds with a fast clock dropped a saved offer, and had later stops ignored](clocks/x-fast-clock-ends-claims.md)
- [Members who shared a fast clock took themselves for the network](clocks/x-fast-clocks-form-an-island.md)
- [Two nodes with one fast clock spoiled a key until that date](clocks/x-fast-pair-blocks-key.md)
- [An offer that two fast clocks had spoiled was not found until it was provided again](clocks/x-fast-pair-offer-stays-unfound.md)
- [After a restore, an offer that a fast clock had dated undid a later withdrawal](clocks/x-intent-dated-ahead.md)
- [Members with the right time refused their own clocks for minutes](clocks/x-right-clocks-refused.md)
- [Y4: a clock that was set back prolonged a lease by up to its lifetime](clocks/y4-set-back-prolongs-leases.md)
- [A clock that was set back prolonged a record or shortened a carried lease, and an inherited offer was still carried](clocks/x-set-back-and-carry.md)
- [An owner with a slow clock went back on a version that it had saved](clocks/x-slow-clock-disowns-saved.md)
- [A withdrawal that was accepted under a slow clock was dropped](clocks/x-slow-clock-drops-withdrawal.md)
- [After one start with a slow clock, the node withdrew all of Kubo's records](clocks/x-slow-clock-withdraws-leases.md)
- [Three more steps of the clock ended leases](clocks/x-steps-of-the-clock-end-leases.md)
- [Two fast clocks confirmed each other, and erased copies and marks](clocks/x-two-fast-clocks.md)
- [Four visitors could stop a sole founder's publishing](clocks/x-visitors-refuse-the-clock.md)
- [A later page omitted a record under a fast clock](clocks/x-later-page-omits-record.md)
- [A reader whose clock was refused said "not found"](clocks/x-refused-clock-denies.md)
- [A record that ran out during a lookup was not found](clocks/x-runs-out-during-lookup.md)
- [A reader that stood still during a lookup said "not found"](clocks/x-paused-reader-denies.md)

## Overload and floods

- [A single lookup waited for the roll calls of a list](overload/x-single-lookup-waited-for-pings.md)
- [Roll calls filled the caps, and failing ones stormed](overload/roll-calls-stormed.md)
- [A publish took over 20 s to fail in an outage](overload/publish-waited-out-an-outage.md)
- [A running owner's library lapsed beside its lookups](overload/library-lapses.md)
- [Warnings from a slow start kept lookups open though most members had answered](overload/warnings-outweigh-a-majority.md)
- [LM1: renewed records expired while their owner imported a list](overload/lm1-import-displaces-renewals.md)
- [New: a hot key's lookups failed among 20% liars](overload/x-hot-key-fails-among-liars.md)
- [X1: brief records lapsed behind their owner's library](overload/x1-brief-records-wait-behind-a-library.md)
- [X5: holders that 10,000 IDs flood could not begin their own lookups](overload/x5-flooded-holders-begin-no-lookups.md)
- [X: when 45% of the members survived, some lookups timed out at first](overload/x-survivors-time-out-at-first.md)
- [X1: while peers answered late, records expired although their owners were renewing them](overload/x1-late-peers-lose-renewals.md)
- [X2: a small network under an upload cap stayed jammed after an outage](overload/x2-survivors-stay-jammed.md)
- [X3: a burst dropped withdrawals, and publishes waited a minute to fail](overload/x3-bursts-of-calls.md)
- [N7: floods from forged or many addresses kept readers from being served](overload/n7-floods-and-victims.md)
- [R12: Sybils kept a reader's window shut](overload/r12-liars-shrink-the-window.md)
- [R13: real nodes under overload gave wrong answers, and still time out for a minute](overload/r13-overload-on-real-nodes.md)
- [R13: on a starved machine, publishes ended 10 seconds after their deadline](overload/r13-publishes-past-their-deadline.md)
- [R13: after many members had left, brief records were never saved and renewals fell behind](overload/r13-publishing-after-an-exodus.md)
- [R14: the mix of attacks, `decoy`, `freeze` and `eclipse-region` had never run to their end](overload/r14-unfinished-runs.md)
- [R15: an expired record from a node that was starved of processor time](overload/r15-expired-under-starvation.md)
- [Over a thin uplink, half of a peer's first lookups take over 5 s (open)](overload/x-first-lookup-overflows-thin-uplink.md)
- [Newcomers asked a hot key's holders for lists, and swamped them](overload/x-newcomers-swamp-hot-holders.md)
- [A survivor that was asked for more than its cap allows answered nothing](overload/x-survivor-answers-nothing.md)
- [After half of a small network died, repairs crowded out lookups](overload/x-survivors-uplinks.md)
- [After a partition, readers of unsure homes kept a young network overloaded (partly fixed)](overload/x-unsure-homes-multiply-reads.md)
- [A node that had just started turned lookups away as busy](overload/x-woken-node-is-busy.md)
- [The test with boxo's client got a time-out for an absent key](overload/boxo-shared-a-dying-network.md)

## Disks and logs

- [A running node overwrote small files that had just been restored](disks/x-restored-small-files.md)
- [After a late mount, the node kept the token of the bare mount point](disks/x-bare-mount-points-token.md)
- [A block overwrote a blocklist that had just been restored](disks/x-block-overwrites-restored-list.md)
- [A store that was being copied in was taken for damage](disks/x-half-copied-store.md)
- [A linked identity or network file kept a node from starting](disks/x-linked-files-stop-the-start.md)
- [A refused start left a token and a file of receipts](disks/x-refused-start-leaves-token.md)
- [DF1: a new identity was written over the real one](disks/df1-late-disk-loses-identity.md)
- [DF2: a running node wrote its store over the real one](disks/df2-late-disk-loses-store.md)
- [DF3: what was confirmed while the disk was away went to the bare mount point](disks/df3-bare-mount-point.md)
- [DF5: one bit cost a salvage 256 offers, and a refused list was partly published](disks/df5-one-bit-and-half-a-list.md)
- [DF8: a full disk looked healthy, a blocked log held up a stop, and one error of fallocate kept a node from serving](disks/df8-full-disk-blocked-log-fallocate.md)
- [A member that had lost part of its store spoke for all of it](disks/x-damaged-member-stays-whole.md)
- [A second node could start in a folder whose `lock` had been deleted](disks/x-deleted-lock.md)
- [A call of `SetNames` that waited for another called a sound disk stalled](disks/x-names-wait-for-ever.md)
- [On a file system without modes, every start after the first was refused](disks/x-no-file-modes.md)
- [Reads that waited behind four stuck ones never timed out](disks/x-reads-behind-stuck-ones.md)
- [U1: one second of read errors made a large holder drop its records, and delete their files](disks/u1-read-error-taken-for-loss.md)
- [U2: after a failed sync and a restart, a holder signed for records that were not on its disk](disks/u2-failed-sync-and-restart.md)
- [U4: a reader that had lost `marks` hid a record's renewals for good](disks/u4-lost-marks-hide-renewals.md)
- [U5: a stuck disk held up a shutdown, and things that the node can do without stopped a start](disks/u5-starts-and-stops.md)
- [A disk that stalled for 15 s ended watches for good](disks/x-stalled-disk-ends-watch.md)
- [A renewal during a read error dropped displaced versions](disks/x-renewal-drops-displaced.md)
- [An old link undid a raise in a `network.toml` that could not be read](disks/x-unread-network-file.md)
- [A bad sector kept every file of `held`](disks/x-bad-sector-pins-vault.md)
- [U7: one bad sector in `held` blocked updates and copying, and stops the next start](disks/u7-bad-sector-in-held.md)
- [Names that could not be read for a moment were trimmed away](disks/x-names-trimmed-after-read-error.md)
- [A salvage that lost one floor gave up all of an owner's archived marks](disks/x-salvage-loses-floor.md)
- [K8: one bad byte stopped a running node's writes for good](disks/k8-bad-block.md)
- [N2: a node with a stalled disk failed every call and passed its health check](disks/n2-stalled-disk.md)
- [N6: the earlier release called an upgraded folder corrupt](disks/n6-going-back.md)
- [With one bad sector in its store, a node neither started nor salvaged it](disks/x-bad-sector.md)
- [A paused terminal stopped the node](disks/x-blocked-log.md)
- [A node died when the reader of its log went away, and systemd did not start it again](disks/x-broken-log-kills-node.md)
- [A store that was deleted under a running node went unnoticed, and its offers were lost at the stop](disks/x-deleted-store.md)
- [With a full disk, a node that was given a new link did not start](disks/x-full-disk-refuses-start.md)
- [After going back to an earlier release, a node remembered no peer](disks/x-going-back-forgets-peers.md)
- [`HeldSoonest` returned nothing for the largest limit](disks/x-held-without-limit.md)
- [A store that was written anew while no write was waiting stayed failed](disks/x-mended-store-stays-failed.md)
- [One bad sector of a compacted store cost all 60 offers](disks/x-one-sector-costs-all-offers.md)
- [Writing a damaged log anew took a node past 64 MiB](disks/x-repair-exceeds-64-mib.md)
- [A disk that came back was never written to again](disks/x-replugged-disk.md)
- [A folder that was emptied under a running node went unnoticed for up to an hour, and was never written again](disks/x-store-deleted-with-lock.md)

## BitTorrent and IPFS programs

- [A running torrent that a review took for stopped was never published again](leases/x-running-torrent-stays-withdrawn.md)
- [A name that its user publishes again can keep its earlier end](leases/x-renewed-name-is-not-saved.md)
- [Kubo's repeat of a name can undo an update](leases/x-kubo-undoes-an-update.md)
- [Binding a running qBittorrent to its interface withdraws its torrents](leases/x-bound-while-running.md)
- [Five bugs that random changes have shown](leases/random-changes.md)
- [An announce that waited for its handshake overrode a later one](leases/earlier-announce-overrides-later.md)
- [The torrents of a client that had quit stayed published](leases/client-quits-without-a-word.md)
- [BT4: a torrent that is paused during its first announce stays published](leases/bt4-paused-during-first-announce.md)
- [One refused handshake by uTP left a torrent unpublished](leases/one-handshake-by-utp.md)
- [A slow aria2 without metadata was published as a seed](leases/slow-aria2-called-a-seed.md)
- [After a pause, qBittorrent turns to another tracker of the node's tier](leases/x-pause-loses-a-shared-tier.md)
- [A restart of the node withdrew the busiest running seed](leases/x-restart-withdraws-busiest-seed.md)
- [BT1: a torrent that was resumed during its stop stayed withdrawn](leases/bt1-resume-during-a-stop.md)
- [BT2: one forged announce in 256 was believed](leases/bt2-one-handshake-in-256.md)
- [BT3: a quick pause and resume in Transmission withdrew running seeds](leases/bt3-quick-resume-in-transmission.md)
- [BT4: a torrent that was removed while its node restarted stayed published](leases/bt4-removed-during-a-restart.md)
- [BT5: rtorrent never announces again, and qBittorrent never fetches from a seeder who comes back](leases/bt5-rtorrent-and-returning-seeders.md)
- [IP1: a restored node took an IPNS name back](leases/ip1-restored-node-takes-name-back.md)
- [IP2: during an update, the publishing node said that the name had no record](leases/ip2-name-denied-during-update.md)
- [IP3: any member could spoil another's name for some validators](leases/ip3-spoiled-copy-of-a-name.md)
- [IP4: what Kubo added or named while its node restarted was not published](leases/ip4-added-while-node-restarts.md)
- [IP5: addresses under some countries' domains were dropped, and a bare IPNS name was taken for content](leases/ip5-wildcard-domains-and-bare-names.md)
- [Attaching a client that hangs ended in "context deadline exceeded"](leases/x-attach-hangs-without-a-cause.md)
- [`Bootstrap` failed for a libp2p host without addresses](leases/x-bootstrap-without-addresses.md)
- [A popular torrent in qBittorrent was refused as forged](leases/x-full-torrent-refused.md)
- [A qBittorrent that starts without a link is withheld until its next announce](leases/x-announce-without-a-link.md)
- [A Kubo that started without a link stayed published without an address](leases/x-kubo-starts-without-a-link.md)
- [One `ipfs add` left the earlier files of a Kubo that started offline without an address](leases/x-one-add-hides-bare-records.md)
- [A libp2p host was hidden or refused because of its own earlier runs](leases/x-host-behind-its-earlier-runs.md)
- [Transmission sent only stops once one had been refused](leases/x-transmission-repeats-stops.md)
- [Y4: a departed client's library stayed published while its node kept restarting](leases/y4-silence-began-anew.md)
- [X: an offer that had run out was still returned beside a lease](leases/x-ended-offer-rides-on-lease.md)
- [X: a lease that did not fit had its record renewed without end](leases/x-unfitting-lease-renews-for-ever.md)
- [Y1: a node's third IPFS program was never given to readers, and a fifth ended the first](leases/y1-later-programs-unseen.md)
- [Y2: after `attach kubo` a download never resumed, and attaching and undoing lost the user's settings](leases/y2-attach-kubo.md)
- [Y3: an older IPNS record replaced its renewal, and a refused name looked published](leases/y3-older-and-refused-names.md)
- [Y4: a restart forgot acknowledged stops, and revived records that had run out](leases/y4-restart-forgets-and-revives.md)
- [Y5: a large seeder could not be fetched from after its LAN address changed](leases/y5-introductions-to-old-address.md)
- [G3: leases and calls by hand overwrote each other](leases/g3-claims.md)
- [G4: a restart or a busy moment lost leases and stops](leases/g4-leases-on-disk.md)
- [G6: Kubo lost saved records, or hung](leases/g6-kubo.md)
- [G8: BitTorrent clients did not meet](leases/g8-clients-that-did-not-meet.md)
- [An announce made a list's offers for once end early, and they were called saved](leases/x-announce-ends-listed-offer.md)
- [A download got no peers while the node was busy with another client's seeds](leases/x-busy-node-starves-download.md)
- [A client on another machine was published at the node's address](leases/x-client-beside-the-node.md)
- [The tracker and the router cut their answers before choosing what a program can use](leases/x-cut-before-choosing.md)
- [A restart dropped leases that had come after a list's withdrawal](leases/x-earlier-withdrawal-ends-lease.md)
- [An offer by hand that filled its record hid a program, which was told that it had been published](leases/x-full-record-hides-lease.md)
- [After a restart, a full tracker ignored stops](leases/x-full-tracker-ignores-stop.md)
- [A kill undid a saved call that followed the end of a lease](leases/x-kill-undoes-call-after-stop.md)
- [A Kubo that announced the node's address lost it with a change of link, or followed the node out of a VPN](leases/x-kubo-announces-and-links-change.md)
- [Kubo's provide removed an address of that Kubo which the user had published for once](leases/x-kubo-takes-users-address.md)
- [A Kubo in a home with IPv6 was not published in IPv4](leases/x-kubo-with-ipv6-loses-ipv4.md)
- [With no fault, 40% of a Kubo's 900 pins were never published](leases/x-kubos-round-never-completes.md)
- [A clock that was put right after the start published a client that had left](leases/x-late-clock-revives-lease.md)
- [A node that could not write `leases.jsonl` passed its health check](leases/x-leases-file-unseen.md)
- [After a restart at a new address, torrents held back Kubo's records and renewals](leases/x-leases-hold-back-library.md)
- [A later seeder was missed when the router mapped qBittorrent's port to another](leases/x-mapped-port-misses-seeder.md)
- [A round of Kubo's that came while the node was off was often not made up for](leases/x-missed-round-not-made-up.md)
- [Beside Docker's bridge, a file that was added without a link lost its IPv6 address](leases/x-offline-add-drops-ipv6.md)
- [Adding a file while the machine had no link took Kubo's addresses away](leases/x-offline-add-wipes-addresses.md)
- [After a restore, an offer for once beside a lease lasts as long as the lease did (open)](leases/x-once-outlives-restore.md)
- [After a client's port had changed, a stop did not withdraw its torrent](leases/x-port-change-outlives-stop.md)
- [A restart soon after a long sleep dropped the leases that had not been published again](leases/x-restart-after-sleep-drops-leases.md)
- [A restart took Kubo out of a live record that the user also provided](leases/x-restart-drops-kubo-beside-offer.md)
- [After a restart, a waiting qBittorrent heard of a seeder only five minutes later](leases/x-restart-ends-watch.md)
- [After a restart, a library held back announces, stops and IPFS provides](leases/x-restart-holds-back-leases.md)
- [If the node was off when Kubo's round began, all of Kubo's files vanished for 20 hours](leases/x-restart-in-kubos-round.md)
- [After a restore, a stopped client's port was renewed for ever](leases/x-restore-renews-clients-port.md)
- [After a restore, a client's stop withdrew a later offer by hand](leases/x-restored-stop-withdraws-later-offer.md)
- [A torrent that is resumed while its stop is unanswered stays withdrawn for five minutes](leases/x-resume-during-stop.md)
- [rtorrent does not hear of a later seeder for over five minutes](leases/x-rtorrent-hears-late.md)
- [Two machines' clients with the same port were one client](leases/x-same-port-two-machines.md)
- [When one of two qBittorrents quit, the other's torrent was withdrawn](leases/x-second-copy-quits.md)
- [After going back and upgrading again, a client's stop was ignored](leases/x-second-upgrade-ignores-stop.md)
- [A second upgrade withdrew what the earlier release had kept renewing](leases/x-second-upgrade-withdraws.md)
- [A client that was slow to accept connections was taken for gone](leases/x-slow-client-taken-for-gone.md)
- [Among under 8 members, each redirect of Kubo's round published its finished keys again](leases/x-small-community-round-starts-over.md)
- [A stale line in `leases.jsonl` could undo a later call](leases/x-stale-lease-lines.md)
- [A start, a stop and a start that had waited together could end the lease](leases/x-start-stop-start.md)
- [After a hold-up, a client's stop and its announce took effect in the wrong order](leases/x-stop-overtakes-start.md)
- [Beside a lease, an offer whose address could not be filled in was called saved, and then blocked the client's stop](leases/x-unfilled-offer-behind-lease.md)
- [Pulling a cable withdrew qBittorrent's torrents](leases/x-unplugging-withdraws-qbittorrent.md)
- [A lease that was unpublished at a stop undid later calls, after a restore or after going back](leases/x-unpublished-lease-undoes-calls.md)
- [Where records could not be saved, leases had no effect after a restart](leases/x-unsaved-offer-froze-leases.md)
- [After an upgrade, Kubo's old record kept out its new addresses](leases/x-upgrade-freezes-kubo-addresses.md)

## VPNs and the local doors

- [An IPNS update whose caller hung up withdrew the saved name](vpns-and-doors/x-hung-up-caller-withdraws-name.md)
- [A client that was withheld for its home's IPv6 address was published](vpns-and-doors/x-half-covered-was-published.md)
- [AD3: after a move, an offer took the programs' leases out of the record](vpns-and-doors/ad3-offer-drops-undecided-leases.md)
- [The upgrade published torrents that had been withheld for a VPN](vpns-and-doors/upgrade-published-withheld.md)
- [The rule for VPNs stored guesses, and both published and withdrew by them](vpns-and-doors/x-guesses-were-remembered.md)
- [What became of the leads about the gateways](vpns-and-doors/x-leads-of-the-gateways.md)
- [A provide with a long signature or very many addresses took a core for many seconds](vpns-and-doors/x-long-provide-takes-seconds.md)
- [A PPP link beside another gateway cannot be told from a VPN](vpns-and-doors/x-ppp-line-or-vpn.md)
- [The smaller rule for VPNs leaked in four ways, and lost records in three](vpns-and-doors/x-unknown-regressions.md)
- [The node had a withheld Kubo dial providers from the home](vpns-and-doors/x-withheld-kubo-made-to-dial.md)
- [The round that the node asks of Kubo in a VPN published the home's addresses](vpns-and-doors/x-forced-round-shows-home.md)
- [A DSL line that is dialled beside another link passes for a VPN](vpns-and-doors/x-line-beside-link.md)
- [An open client is withdrawn if a namesake in a VPN starts before it](vpns-and-doors/x-open-namesake.md)
- [The memory of a VPN had four more gaps, and cost an open Kubo its records in three ways](vpns-and-doors/x-vpn-memory-regressions.md)
- [V1: the home's address was published when a VPN dropped](vpns-and-doors/v1-drop-publishes-home.md)
- [V2: a confirmation held at other addresses and for other reasons, and `--undo` did nothing](vpns-and-doors/v2-confirmation-holds-too-widely.md)
- [V3: a program that a firewall mark kept out of the VPN was published](vpns-and-doors/v3-mark-keeps-program-out.md)
- [V4: a passing doubt withdrew saved records](vpns-and-doors/v4-passing-doubt-withdraws.md)
- [V5: the API took any number of connections, and strangers can still use a forwarder or forge announces](vpns-and-doors/v5-strangers-at-the-doors.md)
- [A container's confirmation went with its IP address](vpns-and-doors/x-confirmation-goes-by-ip.md)
- [A service node publishes the IPNS name of a Kubo behind a forwarder](vpns-and-doors/x-forwarded-name.md)
- [A BitTorrent client in a container inherits the confirmation of another that had its IP](vpns-and-doors/x-inherited-confirmation.md)
- [Kubo's records had the home's IPv6 address inside a VPN, and dead ones outside](vpns-and-doors/x-kubo-names-homes-ipv6.md)
- [A PPP VPN over a PPP line publishes the home when it drops](vpns-and-doors/x-ppp-over-ppp.md)
- [A VPN on `ppp10` passed for the line under `ppp2`](vpns-and-doors/x-ppp10-before-ppp2.md)
- [A node that ran as a service took other programs' sockets for Kubo's](vpns-and-doors/x-service-takes-others-sockets.md)
- [The first form of the three outcomes withdrew, refused or published in new ways](vpns-and-doors/x-three-outcomes-regressions.md)
- [The upgrade withdraws records under `wg-quick`, and changes the status for an invalid name](vpns-and-doors/x-upgrade-changes-two-answers.md)
- [A home address that Kubo has from its router is published inside a VPN](vpns-and-doors/x-upnp-in-vpn.md)
- [Y7: a third of the downloads between two homes did not begin within 30 s](vpns-and-doors/y7-full-gauge-stops-the-vote.md)
- [G1: a web page published and withdrew through the tracker's port](vpns-and-doors/g1-page-announces.md)
- [G2: a stranger's link withdrew records, or filled the tracker](vpns-and-doors/g2-strangers-announces.md)
- [G5: home addresses and private torrents were published](vpns-and-doors/g5-vpns-and-private-torrents.md)
- [N7: what pages, redirects and proxies could do at the local doors](vpns-and-doors/n7-local-doors.md)
- [A Kubo that is bound to the LAN loses its address when the default route moves (open)](vpns-and-doors/x-bound-kubo-loses-address.md)
- [A client in a VPN that had hung up had the home address published](vpns-and-doors/x-hung-up-caller-passes-check.md)
- [The home address was published for a Kubo in a VPN that also listened on loopback](vpns-and-doors/x-kubo-in-vpn-with-loopback.md)
- [The home address was published for a Kubo that named its VPN's public address](vpns-and-doors/x-kubo-names-its-vpns-exit.md)
- [A Kubo in no VPN was refused for where its API listened](vpns-and-doors/x-kubo-refused-for-another-socket.md)
- [A second socket on the LAN let a Kubo in a VPN be followed home](vpns-and-doors/x-kubos-other-socket-follows-home.md)
- [The home address was published for a Kubo whose VPN had dropped](vpns-and-doors/x-kubos-vpn-drops.md)
- [With the API on a LAN address, the node's own machine was refused](vpns-and-doors/x-lan-api-refuses-own-machine.md)
- [After one drop of its VPN, a Kubo with a socket on the LAN was followed home at the next](vpns-and-doors/x-lan-socket-sticks.md)
- [Any site could have the node look a key up by writing `[::ffff:127.0.0.1]`](vpns-and-doors/x-page-asks-by-mapped-address.md)
- [Any site could have the node look a key up by having a link loaded ahead](vpns-and-doors/x-page-looks-up-by-prefetch.md)
- [A private torrent from a bare magnet link was published again when it was resumed](vpns-and-doors/x-private-magnet-published-again.md)
- [A reverse proxy's visitors had the API without the token](vpns-and-doors/x-proxy-visitor-names-localhost.md)
- [The home address stayed published for a Kubo that had moved into a VPN](vpns-and-doors/x-refused-kubo-carried.md)
- [A founder's first link named the IPv6 address that its VPN hid](vpns-and-doors/x-founders-link-in-a-vpn.md)
- [A member in a VPN announced its home's IPv6 address](vpns-and-doors/x-pioneer-in-a-vpn.md)
- [A member in a VPN by IPsec announced its home's IPv6 address](vpns-and-doors/x-pioneer-in-ipsec.md)
- [A VPN that left out the reserved ranges was not seen](vpns-and-doors/x-vpn-without-reserved-ranges.md)
- [A member behind a mapped port did not open IPv4 to a network that had only IPv6](vpns-and-doors/x-pioneer-behind-a-mapped-port.md)
- [A relay at the home's address is published inside a VPN](vpns-and-doors/x-relay-at-home.md)
- [A queued lease could be published after its VPN had dropped](vpns-and-doors/x-retry-publishes-outside-vpn.md)
- [A second upgrade forgot that Kubo was bound to a VPN](vpns-and-doors/x-second-upgrade-forgets-vpn.md)
- [`status` printed a token that was given in the node's URL](vpns-and-doors/x-status-prints-token.md)
- [One member could take an honest Kubo's place](vpns-and-doors/x-stranger-hijacks-kubo-provider.md)
- [When its VPN comes back, a Kubo's records have the home address for some seconds](vpns-and-doors/x-vpn-back-publishes-home.md)
- [While the home link was down, the tracker accepted a client in a VPN](vpns-and-doors/x-vpn-check-fails-open.md)
- [Kubo's records stayed without addresses when its VPN came back under another name](vpns-and-doors/x-vpn-returns-renamed.md)

## Commands, the Go library and packages

- [The status did not say why a community could not save](commands/x-status-hides-the-roll.md)
- [A pointer was not changed or withdrawn by its printed name](commands/x-pointer-by-its-name.md)
- [A gateway's page said "Not found" of a version 2 info hash](commands/x-gateway-page-denies-v2-hash.md)
- [A test lookup that was refused as busy made the node look healthy](commands/x-busy-test-looks-healthy.md)
- [`find` printed a plus for a space in a path](commands/x-find-shows-plus-for-space.md)
- [CM1: a changing file was provided under a hash that it never had](commands/cm1-file-changes-while-hashed.md)
- [CM1: a URL lost its joiners, and a multiaddr its plus](commands/cm1-paths-are-altered.md)
- [CM2: a list of lookups that was broken off ended as if it were whole](commands/cm2-half-closed-list.md)
- [CM2: `provide --once` succeeded, and some files had no name](commands/cm2-names-trimmed-before-offers.md)
- [CM2: an interrupt lost all of a slow list](commands/cm2-slow-list.md)
- [CM3: a conditional write was made whatever its condition](commands/cm3-conditional-write.md)
- [DF6: a relative XDG_CONFIG_HOME dropped the config file](commands/df6-relative-xdg.md)
- [A founder without its store passed its health check](commands/lost-founder-looked-healthy.md)
- [A moderator's list kept an owner who had been unblocked](commands/moderator-kept-undone-block.md)
- [A gateway ended a half-closed visitor's list properly, with no lines](commands/x-gateway-half-closed-list.md)
- [A malformed row caused a panic, and some provides took the node many seconds](commands/x-fuzzed-and-worst-inputs.md)
- [Lists published private torrents, lost rows, or refused what once worked](commands/x-leads-on-lists.md)
- [A node whose peers had all stopped looked well for 18 s](commands/x-page-looks-well-for-18-s.md)
- [A table's column of private torrents was missed or misread](commands/x-private-column-misread.md)
- [Settings were dropped without a word](commands/x-settings-dropped-in-silence.md)
- [A row that was marked private was published if it had a cell too many or too few](commands/x-private-rows-are-published.md)
- [On a machine with only IPv6, `attach` cut qBittorrent off from the tracker](commands/x-attach-without-ipv4.md)
- [X: `find` gave up on a node that was starting, or was still looking](commands/x-find-gives-up-early.md)
- [X: the first fixes of lists and commands misread inputs that had been right](commands/x-first-fix-of-lists.md)
- [The status told an early upgrader to go back, which could cost its offers](commands/x-too-new-advice.md)
- [Y6: `attach` failed with ordinary settings of a client, or named the wrong cause](commands/y6-attach-fails.md)
- [Z1: a stranger's file took a gigabyte, or a core for minutes](commands/z1-costly-inputs.md)
- [Z2: the page withdrew items that the user had not chosen](commands/z2-page-withdraws-others.md)
- [Z3: private torrents were told to the community](commands/z3-private-torrents.md)
- [Z4: rows, names and output were dropped, mostly with exit code 0](commands/z4-dropped-in-silence.md)
- [Z5: a URL or a pointer's value was changed and then saved](commands/z5-changed-and-saved.md)
- [Z6: documented input was refused, an exit code was wrong, and the search minded case](commands/z6-refused-and-misjudged.md)
- [Z7: the page said what was not so](commands/z7-page-says-what-is-not-so.md)
- [G7: a hybrid's magnet link withdrew only half of it](commands/g7-hybrid-links.md)
- [G9: lists and folders did less or more than they said](commands/g9-lists-and-commands.md)
- [N8: a release's bytes depended on the umask](commands/n8-umask.md)
- [N9: the documents contradicted each other, and promised less than the brief](commands/n9-contradictions.md)
- [The documents contradicted each other in 19 places](commands/x-nineteen-contradictions.md)
- [The backup and the advice for a doubtful link did not fit the Debian service](commands/x-advice-misses-the-service.md)
- [A withdrawal that met a busy node was never tried again](commands/x-busy-503-never-retried.md)
- [A Go program that changed its working directory could publish nothing more](commands/x-chdir-loses-folder.md)
- [The commands took any JSON for a node's answer, and missed a node at `http://0.0.0.0`](commands/x-commands-and-other-programs.md)
- [A cut-off `provide` took a minute for every 16 keys](commands/x-cut-off-list-takes-minutes.md)
- [The Debian package's bytes depended on the file system](commands/x-deb-depends-on-file-system.md)
- [`Invite` and `SetNames` worked after `Close`](commands/x-go-calls-after-close.md)
- [Odd .torrent files crashed `provide`, or were misread](commands/x-odd-torrent-files.md)
- [One long name cost a list its other names](commands/x-one-long-name-drops-names.md)
- [Behind a 301, `withdraw` and `provide` reported success and did nothing](commands/x-redirect-false-withdrawn.md)
- [The Debian service never started with an identity that root had copied back](commands/x-service-cannot-read-identity.md)
- [A slow `Early` callback gave a false "not found"](commands/x-slow-early-not-found.md)
- [`attach --undo` withdrew nothing if qBittorrent's port was left to chance](commands/x-undo-goes-by-configured-port.md)
- [`attach --undo` withdrew another machine's client](commands/x-undo-hides-other-machine.md)
- [`attach --undo` left a tracker that had been given with `--tracker`](commands/x-undo-misses-given-tracker.md)
- [A file of names that could not be read stopped the node](commands/x-unreadable-names.md)
- [A light client that heard nobody was told to ask its node](commands/x-light-hint-names-a-node.md)
- [A list in the config file silently meant its last item](commands/x-list-for-one-value.md)
- [A second table in a list was read by the first one's headings](commands/x-second-table-loses-private-mark.md)
- [A row without a key was taken for new headings](commands/x-row-taken-for-headings.md)
- [A list's mark of a private torrent was lost to its form](commands/x-private-mark-lost-to-form.md)
- [With a version 2 info hash in hex, `find --cursor` ended early and the page found nobody](commands/x-v2-cursor-ends-early.md)
- [A version 2 info hash in hex was another key than its magnet link](commands/x-v2-hash-is-another-key.md)

## Sharing and fetching files

- [Withdrawing a folder during an outage withdrew another folder's catalogue](files/x-withdrawal-in-an-outage-takes-label.md)
- [Withdrawing a shared folder ended the offer of a file elsewhere](files/x-withdrawn-folder-ends-offer.md)
- [`share` served a resume file with the key to a private tracker](files/x-resume-file-is-served.md)
- [`rare` miscounted the providers of torrents](files/x-rare-miscounts.md)
- [A long name with spaces was published at a wrong URL](files/x-long-name-gets-plus.md)
- [A folder that gave up a label withdrew another folder's catalogue](files/x-label-withdraws-anothers-catalogue.md)
- [The JavaScript client gave a wrong URL for some long names](files/x-javascript-alters-a-path.md)
- [A catalogue that was deleted just after it was written stayed published](files/x-erased-catalogue.md)
- [A share that was stopped after its link had changed left the former folder published](files/x-stop-after-a-new-link.md)
- [A file that 16 other folders had kept a share from withdrawing anything](files/x-common-file-stops-share.md)
- [A dead link erased a partial download, and a dozen kept a good provider from delivering](files/x-dead-links-spoil-a-download.md)
- [A shared link that came to lead elsewhere left the former folder published](files/x-link-leads-elsewhere.md)
- [An edit through a memory map on tmpfs is not noticed](files/x-mapped-edit.md)
- [`share --once` left the previous catalogue published](files/x-once-keeps-old-catalogue.md)
- [A `get` that had been paused dropped its only provider](files/x-pause-drops-provider.md)
- [`rare` lost the space at the end of a name](files/x-rare-trims-a-name.md)
- [A shared file was "not found" when it was renamed or touched](files/x-renamed-file-is-denied.md)
- [A second `share --once` succeeded while its withdrawal was unsaved](files/x-retry-forgets-withdrawal.md)
- [A share with a catalogue withdrew no file when it was stopped during an outage](files/x-stop-in-an-outage.md)
