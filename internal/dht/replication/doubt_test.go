package replication

import "testing"

func TestWhatATallyLeavesInDoubt(t *testing.T) {
	// club is for so many lapsed members beside some who answer, in a network of which the peer knows only a part.
	club := func(t tally, lapsed, heard int) tally {
		t.heard, t.lapsed, t.absent.lapsed, t.absent.known = heard, lapsed, lapsed, lapsed+heard+1
		if t.around == (neighbourhood{}) {
			t.around = neighbourhood{earlier: lapsed, answering: heard, sure: t.sure.members}
		}
		return t
	}
	whole := tally{absent: absentees{complete: true}}
	for name, c := range map[string]struct {
		tally
		want doubt
	}{
		"no absence":            {tally{}, noDoubt},
		"all are heard out":     {tally{waiting: true, heard: 23}, noDoubt},
		"ordinary churn":        {club(tally{waiting: true, settled: 20, stayed: 20, caughtUp: 20, unheard: 3, sure: testimony{members: 20}}, 90, 20), noDoubt},
		"half owe among stayed": {tally{waiting: true, settled: 8, stayed: 8, caughtUp: 8, owing: 12, unheard: 14}, noDoubt},

		"a quorum has settled since":      {tally{waiting: true, settled: 8, caughtUp: 20, owing: 5, unheard: 5}, noDoubt},
		"its bootstrap peers have":        {tally{waiting: true, trusted: true, settled: 1, caughtUp: 1, owing: 5, unheard: 5}, noDoubt},
		"a holder is giving":              {tally{waiting: true, giving: 1, owing: 1, unheard: 1}, isBehind},
		"it fills a newcomer among liars": {tally{waiting: true, giving: 1, filling: true, settled: 11, stayed: 11, owing: 1}, isBehind},
		"a holder has stopped":            {tally{waiting: true, owing: 1, unheard: 1}, mayBeOld},
		"one word against that holder":    {tally{waiting: true, stayed: 1, caughtUp: 1, owing: 1, unheard: 1}, mayBeOld},
		"two words against it":            {tally{waiting: true, stayed: 2, caughtUp: 2, owing: 1, unheard: 1}, noDoubt},
		"three against five who are idle": {tally{waiting: true, stayed: 3, caughtUp: 3, owing: 5, idle: 5, unheard: 5}, mayLack},
		"two against them":                {tally{waiting: true, stayed: 2, caughtUp: 2, owing: 5, idle: 5, unheard: 5}, mayBeOld},
		"three against three who gave":    {tally{waiting: true, stayed: 3, caughtUp: 3, owing: 5, idle: 2, unheard: 5}, mayBeOld},
		"two among many":                  {club(tally{sure: testimony{members: 2}, lapsing: 1}, 0, 10), mayLack},
		"it could have lapsed by now":     {tally{giving: 1, owing: 1, unheard: 1}, noDoubt},

		"a silent member ran":       {tally{waiting: true, ran: 1, unheard: 1}, mayBeOld},
		"a survivor beside the ran": {tally{waiting: true, stayed: 1, caughtUp: 1, ran: 23, unheard: 23}, mayLack},
		"a member is only silent":   {tally{waiting: true, unheard: 1}, mayLack},

		"too few to save in a short absence": {tally{waiting: true, short: true, owing: 1, unheard: 7}, noDoubt},
		"enough to save in one":              {tally{waiting: true, short: true, unheard: 8}, mayLack},
		"enough with those who forgot":       {tally{waiting: true, short: true, unheard: 2, forgot: 6}, mayLack},
		"enough only with a fifth who idle":  {club(tally{waiting: true, short: true, owing: 6, idle: 6, unheard: 10}, 0, 29), noDoubt},
		"more idle than liars can be":        {club(tally{waiting: true, short: true, owing: 15, idle: 15, unheard: 15}, 0, 29), mayBeOld},
		"nobody lapses in one":               {club(tally{short: true}, 20, 0), noDoubt},
		"most of 45 were away":               {tally{waiting: true, short: true, unheard: 12, absent: absentees{unheard: 19, away: 25, known: 45, complete: true}}, noDoubt},
		"half of them were":                  {tally{waiting: true, short: true, unheard: 12, absent: absentees{unheard: 12, away: 23, known: 45, complete: true}}, mayLack},
		"most of 32 were":                    {tally{waiting: true, short: true, unheard: 8, absent: absentees{unheard: 8, away: 24, known: 32, complete: true}}, mayLack},
		"most of 100 were, but not a home":   {tally{waiting: true, short: true, unheard: 12, absent: absentees{unheard: 20, away: 80, known: 100, complete: true}}, mayLack},

		"one of 3 has lapsed":       {club(whole, 1, 1), noDoubt},
		"two of 3 have":             {club(whole, 2, 0), mayLack},
		"seven of 20 have":          {club(whole, 7, 12), noDoubt},
		"four, and four stayed":     {club(tally{absent: absentees{stayed: 4, complete: true}}, 4, 15), mayLack},
		"a tenth, and seven stayed": {club(tally{absent: absentees{stayed: 7, complete: true}}, 4, 35), noDoubt},
		"8 of 100 have":             {club(whole, 8, 91), mayBeOld},
		"a newcomer misses one":     {club(tally{}, 1, 18), mayLack},

		"a quorum has lapsed":             {club(tally{}, 8, 10), mayBeOld},
		"one ran all night":               {club(tally{attended: true}, 8, 10), mayLack},
		"the peer did":                    {club(tally{awake: true}, 8, 10), mayLack},
		"it did and misses few":           {club(tally{awake: true}, 7, 10), noDoubt},
		"a restart ends no doubt":         {club(tally{short: true, lacked: true}, 20, 0), mayLack},
		"nor does a covered absence":      {club(tally{covered: true, lacked: true}, 20, 0), mayLack},
		"too few have":                    {club(whole, 7, 6), mayLack},
		"the rest of it forgot":           {club(tally{absent: absentees{forgot: 6}}, 2, 10), mayBeOld},
		"all who forgot are here":         {club(tally{absent: absentees{forgot: 10}}, 0, 10), noDoubt},
		"one is sure":                     {club(tally{sure: testimony{members: 1}}, 8, 10), mayLack},
		"a fifth are":                     {club(tally{sure: testimony{members: 4}}, 9, 10), mayLack},
		"over a quarter are":              {club(tally{sure: testimony{members: 5}}, 9, 10), noDoubt},
		"a founder is":                    {club(tally{sure: testimony{1, true, true}}, 8, 10), noDoubt},
		"one of three others is":          {club(tally{sure: testimony{members: 1}}, 2, 1), noDoubt},
		"ten speak for a shift":           {club(tally{sure: testimony{members: 10}, around: neighbourhood{22, 0, 27, 10}}, 12, 20), mayLack},
		"most bootstrap peers do":         {club(tally{sure: testimony{10, true, false}, around: neighbourhood{22, 0, 27, 10}}, 12, 20), mayLack},
		"a founder does":                  {club(tally{sure: testimony{1, true, true}, around: neighbourhood{22, 0, 27, 1}}, 12, 20), noDoubt},
		"over a third do":                 {club(tally{sure: testimony{members: 10}, around: neighbourhood{22, 0, 27, 17}}, 12, 20), noDoubt},
		"eight speak for a few leavers":   {club(tally{sure: testimony{members: 8}, around: neighbourhood{6, 0, 50, 8}}, 3, 28), noDoubt},
		"and for a quarter who have left": {club(tally{sure: testimony{members: 23}, around: neighbourhood{13, 0, 38, 6}}, 7, 41), noDoubt},
		"six are a quarter of one point":  {club(tally{lapsing: 3, sure: testimony{members: 6}, around: neighbourhood{5, 0, 24, 6}}, 0, 12), mayLack},
		"liars tell a newcomer otherwise": {club(tally{warned: 10, sure: testimony{members: 4}, around: neighbourhood{10, 0, 14, 4}}, 0, 14), mayLack},
		"repeaters dilute no warning":     {tally{heard: 23, warned: 11, alarmed: 11, repeating: 12}, mayBeOld},
		"a liar among repeaters":          {tally{heard: 10, warned: 1, alarmed: 1, repeating: 9}, noDoubt},
		"most miss a few":                 {tally{heard: 10, warned: 6, alarmed: 2}, mayLack},
		"it has met those that it missed": {tally{counted: mayLack, heard: 10, warned: 6}, noDoubt},
		"all that they saved has expired": {club(tally{closed: true}, 8, 10), noDoubt},
		"most warn a newcomer":            {tally{heard: 10, warned: 6, alarmed: 6}, mayBeOld},
		"a few liars warn one":            {tally{heard: 10, warned: 5, alarmed: 5}, noDoubt},
		"one has since become sure":       {club(tally{warned: 9, alarmed: 9, sure: testimony{members: 1}}, 0, 10), mayLack},
		"most warn one who has counted":   {tally{counted: mayBeOld, heard: 10, warned: 10, alarmed: 10}, noDoubt},
	} {
		if got := c.judge(); got != c.want {
			t.Errorf("%s: the doubt is %d, want %d", name, got, c.want)
		}
	}
}
