package devnet

import (
	"errors"
	"io"
	"net"
	"strconv"
)

// Ports come in blocks. In the first, nodes have their APIs at 7401 to 7499 and
// listen at 7501 to 7599, which leaves 7400 and 7500 to the user's own node.
const (
	firstBlock = 7400
	blockSize  = 200
	// lastBlock keeps clear of the ports that systems hand out by themselves.
	lastBlock = 32000
)

// ports finds free ports for nodes. A port cannot be held until its node binds
// it, so devnets keep out of each other's way by holding a spare port of each
// block that they use.
type ports struct {
	block, used int
	claims      []io.Closer
}

// next returns a TCP and a UDP address that are free now.
func (p *ports) next() (api, listen string, err error) {
	for {
		if p.used++; p.block == 0 || p.used == blockSize/2 {
			if err := p.claimBlock(); err != nil {
				return "", "", err
			}
		}
		api, listen = loopback(p.block+p.used), loopback(p.block+blockSize/2+p.used)
		if free(net.Listen("tcp", api)) && free(net.ListenPacket("udp", listen)) {
			return api, listen, nil
		}
	}
}

func (p *ports) claimBlock() error {
	for p.block = max(p.block+blockSize, firstBlock); p.block <= lastBlock; p.block += blockSize {
		if claim, err := net.Listen("tcp", loopback(p.block+blockSize-1)); err == nil {
			p.claims, p.used = append(p.claims, claim), 1
			return nil
		}
	}
	return errors.New("no ports are free on 127.0.0.1; check that the loopback interface is up")
}

func (p *ports) release() {
	for _, claim := range p.claims {
		claim.Close()
	}
}

func free(socket io.Closer, err error) bool { return err == nil && socket.Close() == nil }

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
