package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/testbed"
)

const announceURL = "http://" + api.DefaultAddr + "/announce"

// A client starts on a .torrent file or a magnet link, with its files in the
// host's folder. The tracker is its only way to hear of peers.
type client func(t *testing.T, h *testbed.Host, torrent string) (stop func())

func aria2(_ *testing.T, h *testbed.Host, torrent string) (stop func()) {
	p, _ := h.Start("aria2c", "--no-conf", "--enable-dht=false", "--enable-dht6=false", "--enable-peer-exchange=false",
		"--bt-enable-lpd=false", "--show-console-readout=false", "--check-integrity", "--seed-ratio=0.0", "--listen-port=6881", torrent)
	return func() { p.Signal(os.Interrupt) }
}

func transmission(t *testing.T, h *testbed.Host, torrent string) (stop func()) {
	// With uTP on, Transmission spends half a minute trying that on aria2, which has only TCP.
	write(t, h, "settings.json", []byte(`{"dht-enabled": false, "pex-enabled": false, "lpd-enabled": false,
		"port-forwarding-enabled": false, "utp-enabled": false}`))
	h.Start("transmission-daemon", "--foreground", "--config-dir", h.Dir, "--download-dir", h.Dir)
	testbed.Eventually(t, "Transmission takes the torrent", func() bool {
		_, err := h.Try("transmission-remote", "127.0.0.1", "--add", torrent)
		return err == nil
	})
	// Transmission 3.00 tells no tracker when it quits, only when a torrent is stopped.
	return func() { h.Run("transmission-remote", "127.0.0.1", "--torrent", "all", "--stop") }
}

func byTorrent(seed, fetch client) story {
	return func(t *testing.T, internet *testbed.Internet) { moveTorrent(t, internet, seed, fetch, false) }
}

func byMagnet(seed, fetch client) story {
	return func(t *testing.T, internet *testbed.Internet) { moveTorrent(t, internet, seed, fetch, true) }
}

func moveTorrent(t *testing.T, internet *testbed.Internet, seed, fetch client, byMagnet bool) {
	from, to := join(t, internet), join(t, internet)
	content := randomFile(t, from.Host, "file")
	from.Run("mktorrent", "--announce", announceURL, "--output", "file.torrent", "file")
	torrent := filepath.Join(from.Dir, "file.torrent")
	magnet := from.Run("transmission-show", "--magnet", torrent)
	key, err := lanternway.ParseKey(magnet)
	if err != nil {
		t.Fatal(err)
	}

	stop := seed(t, from.Host, torrent)
	testbed.Eventually(t, "the seeder is announced", func() bool { return provides(t, to, from, key) })
	if byMagnet {
		torrent = magnet
	}
	fetch(t, to.Host, torrent)
	testbed.Eventually(t, "the file has arrived intact", func() bool {
		got, _ := os.ReadFile(filepath.Join(to.Dir, "file"))
		return bytes.Equal(got, content)
	})

	stop()
	testbed.Eventually(t, "the seeder is withdrawn", func() bool { return !provides(t, to, from, key) })
}
