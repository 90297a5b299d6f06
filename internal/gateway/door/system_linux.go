package door

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/internal/recent"
)

// The sizes of struct inet_diag_req_v2 and struct inet_diag_msg, as sock_diag(7) describes them.
const diagRequestSize, diagReplySize = 56, 72

// isClosed reports whether the other end has closed conn, even if some of what it sent has yet to be read.
func isClosed(conn net.Conn) (closed bool) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // If this fails, nothing is known.
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			closed = ready > 0
		})
	}
	return closed
}

// IsFleeting reports whether ip is one of this machine's IPv6 addresses that is temporary or deprecated (RFC 8981).
func IsFleeting(ip netip.Addr) bool {
	table, _ := os.ReadFile("/proc/net/if_inet6")
	for line := range strings.Lines(string(table)) {
		// The fields are the address, the interface, the length of the prefix, the scope and the flags.
		if fields := strings.Fields(line); len(fields) > 4 && fields[0] == hex.EncodeToString(ip.AsSlice()) {
			flags, _ := strconv.ParseUint(fields[4], 16, 32)
			return flags&(unix.IFA_F_TEMPORARY|unix.IFA_F_DEPRECATED) != 0
		}
	}
	return false
}

// descriptorLimit returns how many files the process may have open.
func descriptorLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // If this fails, none is known.
	return int(min(limit.Cur, math.MaxInt32))
}

// socketBetween returns the socket at from that is connected to to, or nil.
func socketBetween(from, to netip.AddrPort) *Socket {
	request := diagRequest(familyOf(from.Addr()), ^uint32(0))
	binary.BigEndian.PutUint16(request[8:], from.Port())
	binary.BigEndian.PutUint16(request[10:], to.Port())
	copy(request[12:], from.Addr().AsSlice())
	copy(request[28:], to.Addr().AsSlice())
	binary.NativeEndian.PutUint64(request[48:], ^uint64(0)) // It has no cookie.
	// A socket that is bound to an interface is found only under that one's index.
	for _, index := range []func() int{func() int { return 0 }, func() int { return interfaceOf(from.Addr()) }} {
		binary.NativeEndian.PutUint32(request[44:], uint32(index()))
		if found, _ := diagnose(request, 0); len(found) == 1 && found[0].At == from && found[0].Inode != 0 {
			return &found[0]
		}
	}
	return nil
}

var listenerSurvey survey[listing]

// listeners returns the sockets that listen, and whether the system has said.
func listeners() (all []Socket, known bool) {
	l := listenerSurvey.take(func() (l listing) {
		l.sockets, l.known = dumpListeners()
		return l
	})
	return slices.Clone(l.sockets), l.known
}

func dumpListeners() (all []Socket, known bool) {
	for _, family := range []byte{unix.AF_INET6, unix.AF_INET} {
		found, err := diagnose(diagRequest(family, 1<<unix.BPF_TCP_LISTEN), netlink.Dump)
		all, known = append(all, found...), err == nil
	}
	return all, known
}

// receivers returns the sockets that listen in TCP, and those in UDP that are connected to nobody.
func receivers() []Socket {
	all, _ := listeners()
	for _, family := range []byte{unix.AF_INET6, unix.AF_INET} {
		request := diagRequest(family, 1<<unix.BPF_TCP_CLOSE)
		request[1] = unix.IPPROTO_UDP
		found, _ := diagnose(request, netlink.Dump)
		all = append(all, found...)
	}
	return all
}

func diagRequest(family byte, states uint32) []byte {
	request := make([]byte, diagRequestSize)
	request[0], request[1] = family, unix.IPPROTO_TCP
	binary.NativeEndian.PutUint32(request[4:], states)
	return request
}

func diagnose(request []byte, flags netlink.HeaderFlags) (sockets []Socket, err error) {
	conn, err := noted(netlink.Dial(unix.NETLINK_SOCK_DIAG, nil))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	header := netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request | flags}
	replies, err := noted(conn.Execute(netlink.Message{Header: header, Data: request}))
	for _, reply := range replies {
		if b := reply.Data; len(b) >= diagReplySize {
			ip, other := netip.AddrFrom16([16]byte(b[8:])).Unmap(), netip.AddrFrom16([16]byte(b[24:])).Unmap()
			if b[0] == unix.AF_INET {
				ip, other = netip.AddrFrom4([4]byte(b[8:])), netip.AddrFrom4([4]byte(b[24:]))
			}
			at := netip.AddrPortFrom(ip, binary.BigEndian.Uint16(b[4:]))
			sockets = append(sockets, Socket{
				At: at, Device: int(binary.NativeEndian.Uint32(b[40:])), UDP: request[1] == unix.IPPROTO_UDP,
				User: binary.NativeEndian.Uint32(b[64:]), Inode: binary.NativeEndian.Uint32(b[68:]), other: other,
			})
		}
	}
	return sockets, err
}

func familyOf(ip netip.Addr) byte {
	if ip.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

// owners keeps what ownersOf has found, since that reads the open files of every process.
var owners struct {
	sync.Mutex
	of map[uint32][]string
}

const maxOwners = 256

// hasInProcess reports whether c's process has listener. A node that may not look into either takes it that it has.
func (c Caller) hasInProcess(listener Socket) bool {
	folders := ownersOf(listener)
	for _, folder := range folders {
		if folder == c.folder() || c.Socket.isAmong(folder) {
			if c.process != nil {
				c.process.Store(&folder)
			}
			return true
		}
	}
	return len(folders) == 0 && c.IsOpaque()
}

func isOpaque(s Socket) bool { return len(s.search()) == 0 }

// ownersOf returns the folders of open files of the processes that have s.
func ownersOf(s Socket) []string {
	owners.Lock()
	defer owners.Unlock()
	// A daemon may have handed it on since.
	if folders, asked := owners.of[s.Inode]; asked && (len(folders) == 0 || s.isIn(folders[0])) {
		return folders
	}
	if owners.of == nil || len(owners.of) >= maxOwners {
		owners.of = map[uint32][]string{}
	}
	before := shortages.Load()
	folders := s.search()
	if shortages.Load() == before {
		owners.of[s.Inode] = folders
	}
	return folders
}

func (s Socket) search() (folders []string) {
	entries, _ := noted(os.ReadDir("/proc"))
	for _, entry := range entries {
		folder := filepath.Join("/proc", entry.Name(), "fd")
		if _, err := strconv.Atoi(entry.Name()); err == nil && s.isIn(folder) {
			folders = append(folders, folder)
		}
	}
	return folders
}

// descriptors has the number under which each socket was last found open. One call asks after the same few sockets
// several times, and a busy client has hundreds of files.
var descriptors = struct {
	sync.Mutex
	of recent.Map[uint32, string]
}{of: recent.New[uint32, string](maxOwners)}

// isIn reports whether a folder of open files has s.
func (s Socket) isIn(folder string) bool {
	return s.isWhereItWas(folder) || s.isOneOf(socketsIn(folder))
}

// folderSurveys are those of the processes that have lately called.
var folderSurveys = struct {
	sync.Mutex
	of recent.Map[string, *survey[map[uint32]string]]
}{of: recent.New[string, *survey[map[uint32]string]](maxOwners)}

// isAmong is isIn for a caller's connection. Each is new, and the more of them wait, the longer it takes to find one.
func (s Socket) isAmong(folder string) bool {
	if s.isWhereItWas(folder) {
		return true
	}
	folderSurveys.Lock()
	its, known := folderSurveys.of.Get(folder)
	if !known {
		its = new(survey[map[uint32]string])
	}
	folderSurveys.of.Put(folder, its)
	folderSurveys.Unlock()
	return s.isOneOf(its.take(func() map[uint32]string { return socketsIn(folder) }))
}

func (s Socket) isWhereItWas(folder string) bool {
	descriptors.Lock()
	last, known := descriptors.of.Get(s.Inode)
	descriptors.Unlock()
	if !known {
		return false
	}
	inode, ok := socketAt(unix.AT_FDCWD, filepath.Join(folder, last))
	return ok && inode == s.Inode
}

func (s Socket) isOneOf(sockets map[uint32]string) bool {
	descriptor, found := sockets[s.Inode]
	if found {
		descriptors.Lock()
		defer descriptors.Unlock()
		descriptors.of.Put(s.Inode, descriptor)
	}
	return found
}

// socketsIn returns the descriptors of the sockets in a folder of open files, by their inodes.
func socketsIn(folder string) map[uint32]string {
	dir, err := noted(os.Open(folder))
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := noted(dir.Readdirnames(0))
	sockets, at := map[uint32]string{}, int(dir.Fd())
	for _, name := range names {
		if inode, ok := socketAt(at, name); ok {
			sockets[inode] = name
		}
	}
	return sockets
}

// socketAt returns the inode of the socket that a link in a folder of open files stands for, if it does.
func socketAt(dir int, path string) (inode uint32, ok bool) {
	var link [32]byte
	n, _ := unix.Readlinkat(dir, path, link[:])
	digits, isSocket := strings.CutPrefix(string(link[:max(n, 0)]), "socket:[")
	number, err := strconv.ParseUint(strings.TrimSuffix(digits, "]"), 10, 32)
	return uint32(number), isSocket && err == nil
}

// PortsOf returns the other TCP ports at which the process listens that does so at the given one. It returns
// none unless just one program of the given name does, and this process may look into it.
func PortsOf(program string, port uint16) (others []uint16) {
	all, _ := listeners()
	var found string
	for _, known := range all {
		if known.At.Port() != port {
			continue
		}
		for _, folder := range ownersOf(known) {
			if name, _ := os.ReadFile(filepath.Join(filepath.Dir(folder), "comm")); !strings.HasPrefix(string(name), program) {
				continue
			}
			if found != "" && found != folder {
				return nil
			}
			found = folder
			for _, l := range all {
				if l.At.Port() != port && !slices.Contains(others, l.At.Port()) && l.isIn(folder) {
					others = append(others, l.At.Port())
				}
			}
		}
	}
	return others
}

// isOwnCommand reports whether s belongs to a process that runs the node's own program.
func isOwnCommand(s *Socket) bool {
	own, err := os.Stat("/proc/self/exe")
	return s != nil && err == nil && slices.ContainsFunc(s.search(), func(folder string) bool {
		program, err := os.Stat(filepath.Join(filepath.Dir(folder), "exe"))
		return err == nil && os.SameFile(own, program)
	})
}
