package dht

import (
	"flag"

	"github.com/lanternway/lanternway/internal/dht/lookup"
)

func init() { flag.StringVar(&lookup.Variant, "variant", "", "see lookup.Variant") }
