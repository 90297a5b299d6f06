package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
)

// homeFlags are about the router, the LAN, the line and the disk. Unlike the library, the
// command uses them unless it is told not to.
func homeFlags(cmd *cobra.Command, cfg *lanternway.Config) {
	flags := cmd.Flags()
	flags.StringVar((*string)(&cfg.PortMapping), "port-mapping", string(lanternway.MapAuto),
		"`HOW` strangers get through the router: auto (NAT-PMP, PCP or UPnP), manual (you have forwarded the port) or off")
	flags.BoolVar(&cfg.MDNS, "mdns", true, "find peers of the network on this LAN, and be found by them")
	flags.Func("upload-cap", fmt.Sprintf("the most `KB` a second to send, or 0 for no cap (default %d, and none on a private network)",
		lanternway.DefaultUploadCap/1000), func(text string) error {
		kB, err := strconv.ParseUint(text, 10, 21) // Any more would not fit in an int on every machine.
		if err != nil {
			return errors.New("give a number of kilobytes a second, such as 50")
		}
		cfg.UploadCap = cmp.Or(1000*int(kB), lanternway.NoUploadCap)
		return nil
	})
	usage := "the most `MIB` of other people's records to hold (default %d, which is a million of them)"
	flags.Func("store-size", fmt.Sprintf(usage, lanternway.DefaultStoreSize>>20), func(text string) error {
		const least, most = lanternway.MinStoreSize >> 20, lanternway.MaxStoreSize >> 20
		mebibytes, err := strconv.Atoi(text)
		if err != nil || mebibytes < least || mebibytes > most {
			return fmt.Errorf("give a number of mebibytes from %d to %d", least, most)
		}
		cfg.StoreSize = mebibytes << 20
		return nil
	})
}
