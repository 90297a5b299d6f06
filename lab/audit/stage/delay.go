//go:build linux

package stage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/lab/audit/history"
)

const (
	lanes   = 12
	tick    = 4 * time.Millisecond
	tooLate = 500 * time.Millisecond
)

// lane is one queue of the tunnel, with the packets that wait in it by the tick in which they are due.
type lane struct {
	fd      int
	mu      sync.Mutex
	next    time.Duration
	waiting map[time.Duration][][]byte
}

func (st *stage) openLane() error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("wire")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	l := &lane{fd: fd, waiting: map[time.Duration][][]byte{}}
	go st.take(l)
	go st.deliver(l)
	return nil
}

// take delays each packet by 10 to 80 ms, depending on its pair, with enough jitter to reorder. One in 200 comes again.
func (st *stage) take(l *lane) {
	const headers, longest = 28, 1232
	buffer := make([]byte, 1500)
	for {
		size, err := unix.Read(l.fd, buffer)
		if err != nil && !errors.Is(err, unix.EINTR) {
			panic(err)
		}
		if size < headers || buffer[0]>>4 != 4 || buffer[9] != unix.IPPROTO_UDP {
			continue
		}
		packet, from, to := bytes.Clone(buffer[:size]), nodeAt(buffer[12:]), nodeAt(buffer[16:])
		if size > headers+longest {
			st.note(history.Event{Kind: history.Oversize, Nodes: []int{from}})
		}
		sent, fits := st.uplinks[from].send(st.now(), size)
		if !fits {
			continue
		}
		l.hold(packet, sent+time.Duration(10+(from*to+from+to)%60)*time.Millisecond+rand.N(10*time.Millisecond))
		if rand.N(200) == 0 {
			l.hold(packet, st.now()+rand.N(5*time.Second))
		}
	}
}

func (l *lane) hold(packet []byte, due time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	due = max(due.Truncate(tick), l.next)
	l.waiting[due] = append(l.waiting[due], packet)
}

// deliver sheds what it is too late for, as a full router would, and owns up to it in the history.
func (st *stage) deliver(l *lane) {
	for due := time.Duration(0); ; due += tick {
		time.Sleep(due - st.now())
		l.mu.Lock()
		packets := l.waiting[due]
		delete(l.waiting, due)
		l.next = due + tick
		l.mu.Unlock()
		late, dropped := st.now()-due, 0
		for _, packet := range packets {
			if late > tooLate {
				dropped++
			} else if _, err := unix.Write(l.fd, packet); err != nil {
				dropped++
			}
		}
		st.wireMu.Lock()
		for len(st.history.Wire) <= int(due.Seconds()) {
			st.history.Wire = append(st.history.Wire, history.Second{Load: machineLoad()})
		}
		s := &st.history.Wire[int(due.Seconds())]
		s.Packets, s.Dropped, s.Late = s.Packets+len(packets), s.Dropped+dropped, max(s.Late, late)
		st.wireMu.Unlock()
	}
}
