//go:build linux

package stage

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/lanternway/lanternway/lab/audit/history"
	"github.com/lanternway/lanternway/lab/audit/script"
)

// All nodes' addresses are local, but these routes send what is bound for one through a tunnel first. The audit is
// at its other end, and adds the delay, since not every kernel can.
const routes = `link set lo up
link set wire up mtu 1500 txqueuelen 20000
route add local 10.20.0.0/15 dev lo
route add 10.20.0.0/15 dev wire table 7
rule add pref 100 lookup local
rule del pref 0
rule add pref 10 iif lo lookup 7
`

// A home router lets in only what comes from where its node has lately sent something. It translates addresses
// before and after all other rules.
const onlyReplies = `table ip nat {
set open { typeof ip saddr . ip daddr . udp dport; flags dynamic; timeout 30s; }
chain in {
type filter hook input priority -1
ip saddr {%[1]s} update @open { ip saddr . ip daddr . udp dport }
ip daddr {%[1]s} ip daddr . ip saddr . udp sport != @open drop
}
chain outward {
type filter hook output priority 0
ip saddr set ip saddr map {%[2]s}
}
chain inward {
type filter hook input priority 1
ip daddr set ip daddr map {%[3]s}
}
}
`

func ip(n int) string  { return fmt.Sprintf("10.%d.%d.1", 20+n/256, n%256) }
func api(n int) string { return fmt.Sprint("127.0.0.1:", 10000+n) }

// nodeAt is the inverse of ip.
func nodeAt(address []byte) int { return int(address[1]&1)<<8 | int(address[2]) }

// inside is the address that a node listens on.
func (st *stage) inside(n int) string {
	if node := st.script.Nodes[n]; node.NAT && !node.Bare {
		return strings.TrimSuffix(ip(n), "1") + "2"
	}
	return ip(n)
}

// layWire joins the nodes' addresses, and sets the firewall rules that hold for the whole run.
func (st *stage) layWire() error {
	for range lanes {
		if err := st.openLane(); err != nil {
			return fmt.Errorf("making a tunnel: %w", err)
		}
	}
	for setting, value := range map[string]string{"wire/accept_local": "1", "wire/rp_filter": "0", "all/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0); err != nil {
			return err
		}
	}
	if err := feed(routes, "ip", "-batch", "-"); err != nil {
		return err
	}
	var blocked, hidden, outward, inward []string
	for _, pair := range st.script.Blocked {
		blocked = append(blocked, ip(pair[0])+" . "+ip(pair[1]))
	}
	for n, node := range st.script.Nodes {
		if node.NAT {
			hidden = append(hidden, ip(n))
		}
		if inside := st.inside(n); inside != ip(n) {
			outward, inward = append(outward, inside+":"+ip(n)), append(inward, ip(n)+":"+inside)
		}
	}
	return errors.Join(
		feed(fmt.Sprintf(onlyReplies, strings.Join(hidden, ","), strings.Join(outward, ","), strings.Join(inward, ",")), "nft", "-f", "-"),
		drop("always", "ip saddr . ip daddr {"+strings.Join(blocked, ",")+"}", chance(script.LossPercent)),
	)
}

// firewall begins or ends a fault. Each has a table of its own.
func firewall(e history.Event) error {
	var addresses []string
	for _, n := range e.Nodes {
		addresses = append(addresses, ip(n))
	}
	set := "{" + strings.Join(addresses, ",") + "}"
	switch e.Kind {
	case history.Cut:
		return drop(e.Name, "ip saddr "+set+" ip daddr != "+set, "ip saddr != "+set+" ip daddr "+set)
	case history.Deafen:
		return drop(e.Name, "ip daddr "+set)
	case history.Lose:
		return drop(e.Name, chance(e.Percent))
	default:
		return feed("delete table ip "+e.Name, "nft", "-f", "-")
	}
}

// drop drops packets as they arrive, so that their sender is told nothing.
func drop(table string, matches ...string) error {
	text := fmt.Appendf(nil, "table ip %s {\nchain in {\ntype filter hook input priority 0\n", table)
	for _, match := range matches {
		text = fmt.Appendf(text, "iifname wire %s drop\n", match)
	}
	return feed(string(text)+"}\n}\n", "nft", "-f", "-")
}

func chance(percent int) string { return fmt.Sprint("numgen random mod 100 < ", percent) }

func feed(input, command string, args ...string) error {
	cmd := exec.Command(command, args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}
