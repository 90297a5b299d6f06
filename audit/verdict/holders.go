package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/lanternway/lanternway/audit/history"
)

func (j *judge) publish(c *history.Call) {
	if !j.interrupted(c) {
		j.rate("publish", c, acknowledged(c), c)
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
	signers := map[int]bool{}
	for _, receipt := range c.Receipts {
		if n, member := j.number[receipt.Peer]; member && j.h.Network.Receipted(receipt.Peer, version(c).Signed, receipt.Signature) {
			signers[n] = true
		}
	}
	nearest := j.nearest(keyOf(c), closest, func(n int) bool {
		return signers[n] || throughout(j.serving[n], span{c.Start - minute, c.End + rolePoll}) && j.reaches(c.Node, n, during(c))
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

// holdings checks that a node still has what it signed for, and that one which begins to serve has caught up.
func (j *judge) holdings(c *history.Call) {
	if c.Status != http.StatusOK || j.interrupted(c) || c.Total > len(c.Records) {
		j.report.note("lists of holdings that could not be had whole", c)
		return
	}
	held := map[[2]string]int64{}
	for _, r := range c.Records {
		held[[2]string{j.open(r).Key, r.Owner}] = r.Seq
	}
	for _, key := range slices.Sorted(maps.Keys(j.offers)) {
		near := c.Draw == "serving" && slices.Contains(j.nearest(key, quorum, func(n int) bool {
			return !j.h.Nodes[n].NAT && (n == c.Node || len(j.up[n]) > 0 && j.up[n][0].from < c.End && j.up[n][len(j.up[n])-1].to > c.End)
		}), c.Node)
		for _, o := range j.offers[key] {
			s := j.standing(o, c)
			rule := j.duty(c, s, near)
			if rule == "" {
				continue
			}
			j.report.try(rule)
			if has := held[[2]string{key, j.h.Nodes[o.owner].Peer}]; has < version(s.saved).Seq {
				j.report.add(rule, fmt.Sprintf("node %d has version %d of node %d's record", c.Node, has, o.owner), s.saved, c)
			}
		}
	}
}

// duty is the rule, if any, by which a node must have a version. It must catch up on the keys that it is among the 8
// closest to, if they were saved before it started, and a signer served within its reach from then on.
func (j *judge) duty(c *history.Call, s standing, near bool) Rule {
	if !s.live || s.renewed {
		return ""
	}
	if slices.Contains(j.keepers(s.saved, during(c)), c.Node) {
		return Forgot
	}
	since := span{j.processAt(c.Node, c.Start).At, c.End}
	if near && s.saved.End < since.from && j.withinReach(c.Node, s.saved, since) {
		return Behind
	}
	return ""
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
