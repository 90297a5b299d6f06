// Command stores measures an embedded database as a holder would use it. Build it with the tag bbolt or pebble,
// and run it with "fill DIR" and then with "read DIR".
package main

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"
)

const records, perSync, valueSize, reads = 1_000_000, 100, 215, 200_000

func key(i int) []byte {
	sum := sha256.Sum256(fmt.Append(nil, i))
	return sum[:16]
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	began := time.Now()
	db := open(os.Args[2])
	if os.Args[1] == "fill" {
		for i := 0; i < records; i += perSync {
			values := make([]byte, perSync*valueSize)
			rand.Read(values)
			db.commit(i, slices.Collect(slices.Chunk(values, valueSize)))
		}
		fmt.Println("filled in", time.Since(began))
	} else {
		fmt.Println("scanned", db.scan(), "in", time.Since(began))
		began = time.Now()
		for i := range reads {
			db.get(key(i * 5))
		}
		fmt.Println("a read takes", time.Since(began)/reads)
	}
	for _, name := range []string{"status", "io"} {
		text, _ := os.ReadFile("/proc/self/" + name)
		fmt.Printf("%s\n", regexp.MustCompile(`(?m)^(VmHWM|wchar|write_bytes).*`).FindAll(text, -1))
	}
	check(db.Close())
}
