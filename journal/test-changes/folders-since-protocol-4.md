# Changed tests: data folders and founders

A model that wrote none of these changes compared each test with its form at 46615e54. The fixes of the operator's tools only added tests. Those of the data folder changed three.

| Test | What it demanded | What it demands now | Verdict |
|---|---|---|---|
| `TestAFounderWhoseFriendsAreBehindRoutersHasNoDoubtAtANewAddress`, now `...IsLostAtANewAddressUntilItsOperatorSpeaks` | At a new address the founder is not lost, and it and a friend say "not found" of an absent key | It is lost, and shows the record that it holds. Both say "not found" a minute after `forget --anew` | **Less strict on availability.** The demand is reversed, and it held at 48d5d43a. The reason is sound: the same disk may be an image, on which that certainty denies saved keys |
| `TestALoneFounderOfAnEarlierReleaseKeepsItsDoubtOrItsCertainty`, now `...IsLostUntilItsOperatorSpeaks` | Of five stores, two are lost and three are not, at two starts | All five are lost at two starts, and none is at two more after `forget --anew` | **Less strict on availability** in three rows, for the same reason. It is stricter in that the operator's word must outlast restarts. The five rows now have one outcome, so they no longer show that the old keys are read |
| The case "moved" of `TestAFounderThatWasReplacedSettlesNothingOldWhenItIsBack` | Nothing old is settled for 40 s, and then a withdrawn key is "not found" | The same, with `forget --anew` and one more minute before the last step | **Less strict on availability.** As changed, it also looked away during that minute, and did not demand the doubt that it excused. It now demands both, and passes |

None of the three allows a wrong answer that it forbade. Together they give up [an earlier fix](../bugs/holders/x-moved-founder-of-homes.md) to end [a wrong answer](../bugs/holders/x-first-day-image.md), which is the right order.

The cost was seen on real processes. A founder with two clients was upgraded from 48d5d43a where it stood. All three timed out on an absent key and failed `/healthz` for the 100 s that they were watched, and returned the record that was there.
Every club with one member pays that at its upgrade, until `forget --anew`. Clubs of 2, 3 and 9 members were right again within 25 s.

`TestARelativeConfigHomeIsIgnored` was added and replaced within the same work. Its successor keeps its one case and adds three, but runs only on Linux.
