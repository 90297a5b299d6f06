package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/files"
)

func TestAStoreWhoseCopyHasOnlyBegunIsLeftAsItIs(t *testing.T) {
	restored := logAfter(t, nil)
	for _, copied := range []int{0, 10, headSize - 1} {
		s := open(t, t.TempDir(), nil)
		check(t, s.Write(ours))
		cp, err := os.OpenFile(s.path, os.O_WRONLY|os.O_TRUNC, 0)
		check(t, err)
		_, err = cp.Write(restored[:copied])
		check(t, err)
		s.Glance()
		if err := s.Replace(slices.Values(ours)); !errors.Is(err, files.ErrNotOurs) {
			t.Errorf("after %d bytes, replacing the log gave %v", copied, err)
		}
		_, err = cp.Write(restored[copied:])
		check(t, errors.Join(err, cp.Close()))
		if !bytes.Equal(image(t, s), restored) {
			t.Errorf("a copy that paused after %d bytes is lost", copied)
		}
	}
}
