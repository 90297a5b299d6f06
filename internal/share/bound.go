package share

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/host/udp"
)

// followPeriod is how soon a boundListener notices that its interface has come back.
const followPeriod = time.Second

// A boundListener accepts by one network interface only. The system ties a socket to one life of an interface, and a
// VPN makes a new one each time that it connects. So it then opens another socket at the same port.
type boundListener struct {
	device string
	addr   net.Addr
	// index is that of the interface which current is tied to. Only Accept's caller uses it.
	index int

	mu      sync.Mutex
	current *net.TCPListener
	closed  bool
}

// listenOn listens on any interface if device is empty. Otherwise that need not be there yet.
func listenOn(device, address string) (net.Listener, error) {
	if device == "" {
		return new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	}
	l, first := &boundListener{device: device, index: indexOf(device)}, device
	if l.index == 0 {
		first = "lo" // That keeps the port.
	}
	var err error
	l.current, err = openOn(first, address)
	if err != nil {
		return nil, err
	}
	l.addr = l.current.Addr()
	return l, nil
}

func openOn(device, address string) (*net.TCPListener, error) {
	l, err := (&net.ListenConfig{Control: udp.BindTo(device)}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return l.(*net.TCPListener), nil
}

func indexOf(device string) int {
	if in, err := net.InterfaceByName(device); err == nil {
		return in.Index
	}
	return 0
}

// Accept implements [net.Listener].
func (l *boundListener) Accept() (net.Conn, error) {
	for {
		_ = l.current.SetDeadline(time.Now().Add(followPeriod)) // Accept reports a closed socket.
		conn, err := l.current.Accept()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
		l.follow()
	}
}

func (l *boundListener) follow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := indexOf(l.device)
	if l.closed || index == 0 || index == l.index {
		return
	}
	// If this fails, it is tried again. Sockets on two interfaces can have the same port.
	if next, err := openOn(l.device, l.addr.String()); err == nil {
		l.current.Close()
		l.current, l.index = next, index
	}
}

// Addr implements [net.Listener].
func (l *boundListener) Addr() net.Addr { return l.addr }

// Close implements [net.Listener].
func (l *boundListener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	return l.current.Close()
}
