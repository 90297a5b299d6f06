package torrent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
)

// A tracker in a torrent's list proves nothing, since the client may never ask it. So attach waits until the node has
// published some of the torrents, and otherwise looks for the cause in the client.

const (
	// maxTried is how many torrents are waited for. A library takes minutes, and its first torrents show as much.
	maxTried = 200
	// announceWait is longer than libtorrent lets pass between two announces of a torrent.
	announceWait = 35 * time.Second
	// saveWait is how long the first announce has to be published, and restWait how long the others then have.
	saveWait, restWait = 10 * time.Second, 3 * time.Second
	askGap             = 100 * time.Millisecond
)

// A Proof says whether the torrents that have the tracker are published.
type Proof struct {
	// Running are those that the client announces. It does not announce those that are Paused or Queued.
	Running int `json:"running"`
	Paused  int `json:"paused"`
	Queued  int `json:"queued"`
	// Tried are those of the running that were waited for. Of those, so many have been announced and published.
	Tried     int `json:"tried"`
	Announced int `json:"announced"`
	Published int `json:"published"`
	// Obstacle says in sentences what keeps running torrents from the node, if anything does.
	Obstacle string `json:"obstacle,omitempty"`

	trials []trial
}

type trial struct {
	torrent
	url string
	// isNew says that it has just been given the tracker, and isBehind that another tracker comes first.
	isNew, isBehind bool
	fate            Fate
}

// A Fate is how far a client's announce of a key has come.
type Fate int

// The fates, in order.
const (
	Unheard Fate = iota
	Announced
	Published
)

// A Witness asks the node about some keys. withheld says that the client does announce, and that the node has decided
// against publishing it.
type Witness func(ctx context.Context, keys []lanternway.Key) (fates map[lanternway.Key]Fate, withheld bool, err error)

// expect notes a torrent that has the tracker at url now. t is as it was before, with the trackers that have left.
func (r *Result) expect(t torrent, url string, left []string, isNew bool) {
	r.countState(t.state, 1)
	if t.state == paused {
		return
	}
	isEarlier := func(other string) bool {
		return other != url && !slices.Contains(left, other) && (isNew || t.tiers[other] < t.tiers[url])
	}
	tried := trial{torrent: t, url: url, isNew: isNew}
	tried.isBehind = r.settings.firstTierOnly != "" && slices.ContainsFunc(t.trackers, isEarlier)
	isFirstBehind := tried.isBehind && t.state == running && !slices.ContainsFunc(r.trials, func(o trial) bool {
		return o.isBehind && o.state == running
	})
	hasRoom := (t.state == running && r.Running <= maxTried) || (t.state == queued && r.Queued <= maxTried)
	if len(t.Keys) > 0 && (hasRoom || isFirstBehind) {
		r.trials = append(r.trials, tried)
	}
}

func (p *Proof) countState(s state, by int) {
	*map[state]*int{paused: &p.Paused, queued: &p.Queued, running: &p.Running}[s] += by
}

// awaitStart gives the queued a moment, since a torrent that has just been added is checked before it runs.
// Those that do not run by then are not tried.
func (p *Proof) awaitStart(ctx context.Context, c Client) error {
	isQueued := func(t trial) bool { return t.state == queued }
	for began := time.Now(); slices.ContainsFunc(p.trials, isQueued); time.Sleep(5 * askGap) {
		states, err := c.states(ctx)
		if err != nil {
			return err
		}
		for i, t := range p.trials {
			if now := states[t.id]; isQueued(t) && now != queued {
				p.countState(queued, -1)
				p.countState(now, 1)
				p.trials[i].state = now
			}
		}
		if waited := time.Since(began); waited > saveWait || (waited > restWait && p.Running > 0) {
			break
		}
	}
	p.trials = slices.DeleteFunc(p.trials, func(t trial) bool { return t.state != running })
	p.Tried = len(p.trials)
	return nil
}

// Prove fills in the Proof of a Result from [Attach].
func (r *Result) Prove(ctx context.Context, c Client, witness Witness) error {
	if err := r.awaitStart(ctx, c); err != nil {
		return err
	}
	began := time.Now()
	deadline := began.Add(announceWait)
	limit := func(wait time.Duration) {
		if end := time.Now().Add(wait); end.Before(deadline) {
			deadline = end
		}
	}
	for round := 0; r.Published < r.Tried && time.Now().Before(deadline); round++ {
		if round > 0 {
			time.Sleep(askGap)
		}
		if withheld, err := r.ask(ctx, witness); err != nil || withheld {
			return err
		}
		if round == 0 {
			r.remind(ctx, c)
		}
		if r.Announced > 0 {
			limit(saveWait)
		}
		if r.Published > 0 || !slices.ContainsFunc(r.trials, func(t trial) bool { return !t.isBehind }) {
			limit(restWait)
		}
	}
	r.Obstacle = r.obstacle(ctx, c, time.Since(began))
	return nil
}

func (r *Result) ask(ctx context.Context, witness Witness) (withheld bool, err error) {
	var keys []lanternway.Key
	for _, t := range r.trials {
		keys = append(keys, t.Keys...)
	}
	fates, withheld, err := witness(ctx, keys)
	r.Announced, r.Published = 0, 0
	for i := range r.trials {
		t := &r.trials[i]
		t.fate = Unheard
		for _, key := range t.Keys {
			t.fate = max(t.fate, fates[key])
		}
		if t.fate >= Announced {
			r.Announced++
		}
		if t.fate == Published {
			r.Published++
		}
	}
	return withheld && r.Announced == 0, err
}

// remind has the client announce those that had the tracker already and are not published. It might take half an hour.
func (r *Result) remind(ctx context.Context, c Client) {
	for _, t := range r.trials {
		if !t.isNew && t.fate == Unheard && c.announce(ctx, t.torrent) != nil {
			return // The wait shows what comes of that.
		}
	}
}

func (r *Result) obstacle(ctx context.Context, c Client, waited time.Duration) (text string) {
	if slices.ContainsFunc(r.trials, func(t trial) bool { return t.isBehind && t.fate == Unheard }) {
		return fmt.Sprintf("It does not ask the node about a torrent that has a working tracker in an earlier tier. Turn on %s.",
			r.settings.firstTierOnly)
	}
	if r.Tried == 0 || r.Announced > 0 {
		return ""
	}
	text = fmt.Sprintf("The node has taken no announce from it in %.0f seconds.", waited.Seconds())
	for _, suspect := range r.settings.suspects {
		text += " " + suspect
	}
	if len(r.settings.suspects) == 0 {
		text += " If it is in a container or on another machine, give it the node's address from there with --tracker."
	}
	first := r.trials[0]
	if now, err := c.reread(ctx, first.torrent); err == nil && now.heard[first.url] != "" {
		text += fmt.Sprintf(" Of the tracker it says %.300q.", now.heard[first.url])
	}
	return text
}
