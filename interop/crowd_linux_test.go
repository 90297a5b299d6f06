package interop

import (
	"net"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/testbed"
)

// connectionsLeaveDescriptors opens more connections than the node may have files.
func connectionsLeaveDescriptors(t *testing.T, internet *testbed.Internet) {
	h, _ := internet.NewHost(t)
	h.Start("prlimit", "--nofile=200", internet.Program, "node", internet.NetworkFile)
	client := &api.Client{URL: "http://" + api.DefaultAddr, HTTP: h.HTTP()}
	answers := func() bool {
		_, err := client.Status(t.Context())
		return err == nil
	}
	testbed.Eventually(t, "the node is up", answers)
	var conns []net.Conn
	h.Do(func() {
		for range 250 {
			if conn, err := net.Dial("tcp", api.DefaultAddr); err == nil {
				conns = append(conns, conn)
			}
		}
	})
	last, said := conns[len(conns)-1], make([]byte, 12)
	last.SetDeadline(time.Now().Add(20 * time.Second)) // The node would end idle ones after 30.
	if _, err := last.Read(said); string(said) != "HTTP/1.1 503" {
		t.Errorf("the last connection is told %q: %v", said, err)
	}
	for _, conn := range conns {
		conn.Close()
	}
	client.HTTP = h.HTTP()
	testbed.Eventually(t, "the node answers again", answers)
}
