package door

import (
	"io"
	"net"
	"net/http"
	"sync"
)

// maxConnections is four for each watch that a node allows.
const maxConnections = 16384

// spareDescriptors is twice what the node is left with under the usual limit of 1,024.
const spareDescriptors = 512

const tooMany = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n" +
	"Content-Type: application/problem+json\r\n\r\n" +
	`{"type":"about:blank","title":"Service Unavailable","status":503,"detail":"the node has too many connections, and has changed nothing"}`

// crowd counts the connections at all doors, since they share the process's file descriptors.
var crowd struct {
	sync.Mutex
	all, foreign int
}

// Count is the ConnState of every server that has a door. It turns connections away before they take the last
// file descriptors, which the node needs for its disk. Other machines may have only half of the room.
func Count(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if !hasRoom(conn, 1, roomWith(descriptorLimit())) {
			_, _ = io.WriteString(conn, tooMany) // A new connection has room for that, and is closed in any case.
			conn.Close()
		}
	case http.StateClosed, http.StateHijacked:
		hasRoom(conn, -1, 0)
	case http.StateActive, http.StateIdle:
	}
}

// roomWith returns how many connections a process may have that may open so many files.
func roomWith(descriptors int) int {
	return min(maxConnections, descriptors-min(descriptors/4, spareDescriptors))
}

// hasRoom counts a connection that comes or goes, and reports whether it is within a limit.
func hasRoom(conn net.Conn, change, limit int) bool {
	from, to := parse(conn.RemoteAddr().String()).Addr(), parse(conn.LocalAddr().String()).Addr()
	crowd.Lock()
	defer crowd.Unlock()
	crowd.all += change
	if from.IsLoopback() || from == to {
		return crowd.all <= limit
	}
	crowd.foreign += change
	return crowd.all <= limit && crowd.foreign <= limit/2
}
