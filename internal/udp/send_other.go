//go:build !linux

package udp

import "github.com/lanternway/lanternway/internal/peer"

func (*Socket) sendAtOnce(peer.Datagram) error { return errMustWait }
