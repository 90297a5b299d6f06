package main

import (
	"net"
	"os"
	"testing"
)

func TestAPasswordMayComeFromAFileAsNotepadSavesIt(t *testing.T) {
	defer func(stdin *os.File) { os.Stdin = stdin }(os.Stdin)
	for _, saved := range []string{"a b\n", "\xef\xbb\xbfa b\r\n", "\xff\xfea\x00 \x00b\x00\r\x00\n\x00"} {
		r, w, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		w.WriteString(saved)
		w.Close()
		os.Stdin = r
		if got, err := askPassword("ann"); got != "a b" {
			t.Errorf("%q gives %q, %v", saved, got, err)
		}
		r.Close()
	}
}

func TestAMachineWithOnlyIPv6KeepsTheTrackerOnLoopback(t *testing.T) {
	var interfaces []net.Addr
	for i, text := range []string{"127.0.0.1/8", "2001:db8::2/64", "192.168.1.2/24"} {
		_, link, _ := net.ParseCIDR(text)
		interfaces = append(interfaces, link)
		if got := canBindFor("http://0.0.0.0:7500/announce", interfaces); got != (i == 2) {
			t.Errorf("with %v, the client is sent to 0.0.0.0: %t", interfaces, got)
		}
	}
}
