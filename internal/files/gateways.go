package files

import (
	"fmt"
	"net/url"

	"github.com/lanternway/lanternway/internal/lazy"
)

// MaxGateways bounds those that one lookup asks.
const MaxGateways = 8

// gatewayURL leaves out passwords, queries, and whatever could steer a terminal.
var gatewayURL = lazy.Regexp(`^https?://[\w.:\[\]-]+(/[\w./~%-]*)?$`)

// CheckGateways says why some URLs cannot be those of public gateways, if they cannot.
func CheckGateways(urls []string) error {
	if len(urls) > MaxGateways {
		return fmt.Errorf("there may be %d gateways at most", MaxGateways)
	}
	for _, text := range urls {
		u, err := url.Parse(text)
		if err != nil || !gatewayURL().MatchString(text) || u.Hostname() == "" {
			return fmt.Errorf("%.80q is not a gateway's URL, such as https://gateway.example.org", text)
		}
	}
	return nil
}
