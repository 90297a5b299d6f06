package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

func (j *judge) publish(c *history.Call) {
	if !j.interrupted(c) {
		j.ratePublish(c)
	}
	if c.Status != http.StatusOK {
		return
	}
	j.report.try(FalseSaved)
	if !acknowledged(c) || !j.genuine(c, version(c)) || !j.asAsked(c) {
		j.report.add(FalseSaved, "what was saved is not what was asked", c)
		return
	}
	j.rollback(c, version(c))
	j.shortKeep(c)
	signers := map[int]bool{}
	for _, receipt := range c.Receipts {
		if n, member := j.number[receipt.Peer]; member && j.h.Network.Receipted(receipt.Peer, version(c).Signed, receipt.Signature) {
			signers[n] = true
			j.unready(c, n)
		}
	}
	nearest := j.nearest(keyOf(c), closest, func(n int) bool {
		return signers[n] || throughout(j.serving[n], span{c.Start - minute, j.noted(n, c)}) && j.reaches(c.Node, n, during(c))
	})
	if counted := slices.DeleteFunc(slices.Clone(nearest), func(n int) bool { return !signers[n] }); len(counted) < quorum {
		j.report.add(FalseSaved, fmt.Sprintf("nodes %v signed, but the closest were %v", slices.Sorted(maps.Keys(signers)), nearest), c)
	}
}

func (j *judge) asAsked(c *history.Call) bool {
	r := version(c)
	if r.Owner != j.h.Nodes[c.Node].Peer || r.Seq >= 1<<53 {
		return false
	}
	signedAt := j.when(r.Expires) - c.TTL - j.processAt(c.Node, c.Start).Clock
	return c.Op == history.Withdraw || slices.Equal(r.Addresses, []string{c.Address}) && c.Start-lag < signedAt && signedAt < c.End+j.skew+lag
}

// shortKeep checks that holders are told to keep a version until all those before it have expired. If they forgot it
// sooner, an older one could come back, long after any run has ended.
func (j *judge) shortKeep(c *history.Call) {
	for _, v := range j.offer(keyOf(c), j.h.Nodes[c.Node].Peer).saved {
		if v.End > c.Start || !j.remembers(c.Node, v.Start, c.End) || !j.remembers(c.Node, v.End, c.End) {
			continue
		}
		j.report.try(ShortKeep)
		if early := j.open(version(v)).Expires - j.open(version(c)).Keep; early > 0 {
			j.report.add(ShortKeep, fmt.Sprintf("it is kept until %d ms before an earlier version expires", early), v, c)
		}
	}
}

// unready checks that a signer has said that it serves, since it last started. Otherwise it could sign while catching
// up, and no list of its holdings would be held against it.
func (j *judge) unready(c *history.Call, signer int) {
	since := span{j.processAt(signer, c.Start).At, j.noted(signer, c)}
	if !throughout(j.up[signer], span{c.Start, since.to}) {
		return
	}
	j.report.try(Unready)
	if !slices.ContainsFunc(j.serving[signer], since.overlaps) {
		j.report.add(Unready, fmt.Sprintf("node %d signed, but had not served since it started", signer), c)
	}
}

// noted is by when the history shows the role that a node had during a call.
func (j *judge) noted(n int, c *history.Call) time.Duration {
	return c.End + rolePoll + j.stall(n, span{c.Start, c.End + rolePoll})
}

func (j *judge) nearest(key string, count int, eligible func(int) bool) (nodes []int) {
	for n := range j.h.Nodes {
		if eligible(n) {
			nodes = append(nodes, n)
		}
	}
	point := j.h.Network.Point(key)
	slices.SortFunc(nodes, func(a, b int) int { return cmp.Compare(j.positions[a]^point, j.positions[b]^point) })
	return nodes[:min(count, len(nodes))]
}

// roles checks that open nodes serve again after a calm minute, that others never say so, and that none crashed.
func (j *judge) roles() {
	for n, node := range j.h.Nodes {
		j.report.try(Crashed)
		if node.NAT {
			j.report.try(FalseServing)
			if len(j.serving[n]) > 0 {
				j.report.add(FalseServing, fmt.Sprintf("node %d, which only replies can reach, said at %v that it serves", n, j.serving[n][0].from))
			}
			continue
		}
		for at := minute; at < j.h.Calls[len(j.h.Calls)-1].Start; at += time.Second {
			calm := span{at - minute, at}
			if !j.healed(calm) || !throughout(j.up[n], calm) {
				continue
			}
			j.report.try(NotServing)
			if !slices.ContainsFunc(j.serving[n], calm.overlaps) {
				j.report.add(NotServing, fmt.Sprintf("node %d did not serve in the calm minute before %v", n, at))
				break
			}
		}
	}
	for _, e := range j.h.Events {
		if rule := map[history.Kind]Rule{history.Crash: Crashed, history.Oversize: Interface}[e.Kind]; rule != "" {
			j.report.add(rule, fmt.Sprintf("%s of node %v at %v %s", e.Kind, e.Nodes, e.At, e.Name))
		}
	}
}
