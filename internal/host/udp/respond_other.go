//go:build !(linux && (amd64 || arm64 || arm))

package udp

import (
	"errors"
	"net"

	"github.com/lanternway/lanternway/internal/dht"
)

func share(first *Socket, _ string, _ int) (*Responder, error) {
	return &Responder{[]*Socket{first}}, nil
}

func (s *Socket) respond(handle Handler) {
	request, room := make([]byte, maxExchange), make([]byte, 0, maxExchange)
	for read := s.reader(request); ; {
		n, from, err := read()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue // Other errors are about one datagram, and anyone can provoke them.
		}
		origin := Origin{unmap(from), s.at}
		if reply := handle(origin, request[:n], room); len(reply) > 0 {
			s.Send([]dht.Datagram{{To: origin.From, From: origin.At, Data: reply}})
		}
	}
}
