package main

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatNobodyReadsHoldsUpTheNodeOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		log, began := &impatientLog{to: writer}, time.Now()
		for i := range 5 {
			fmt.Fprint(log, i)
		}
		if waited := time.Since(began); waited != logWait {
			t.Errorf("five lines took %v", waited)
		}
		go func() {
			synctest.Wait()
			fmt.Fprint(log, "later")
			writer.Close()
		}()
		if text, _ := io.ReadAll(reader); string(text) != "0later" {
			t.Errorf("the log has %q", text)
		}
	})
}
