package lanternway

import (
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
)

func TestNamesThatWaitBehindALongCallBlameTheDiskOnlyOnceThatStandsStill(t *testing.T) {
	t.Parallel()
	names, err := files.ReadNames(filepath.Join(t.TempDir(), files.NamesName))
	check(t, err)
	synctest.Test(t, func(t *testing.T) {
		n, began := &Node{names: names, naming: make(chan struct{}, 1)}, time.Now()
		n.naming <- struct{}{}
		go func() {
			for i := range 60 {
				time.Sleep(time.Second)
				if err := names.Add(map[string]string{fmt.Sprint(i): "name"}); err != nil {
					t.Error(err)
				}
			}
		}()
		expect(t, n.SetNames(map[Key]string{keyNamed(1): "a"}), ErrDisk)
		if took := time.Since(began); took < time.Minute || took > time.Minute+dht.LookupTime+time.Second {
			t.Errorf("it gave up after %v, and the disk worked for a minute", took)
		}
		time.Sleep(time.Minute)
	})
}
