package main

import (
	"errors"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/public"
)

// gatewayOptions are those of a node that serves lookups to anyone.
type gatewayOptions struct {
	config  public.Config
	proxies []string
	server  *public.Server
}

func (o *gatewayOptions) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.config.Addr, "gateway", "", "the `ADDR` at which anyone may look up records by HTTP, with no token")
	flags.IntVar(&o.config.Rate, "gateway-rate", public.DefaultRate,
		"serve one address at most `N` lookups a second at the gateway; 0 for no limit")
	flags.StringArrayVar(&o.proxies, "gateway-proxy", nil,
		"the `IP` address or block of a proxy in front of the gateway, whose X-Forwarded-For is believed; may be repeated")
	flags.StringVar(&o.config.CertFile, "tls-cert", "", "the `FILE` with the gateway's certificates, in PEM")
	flags.StringVar(&o.config.KeyFile, "tls-key", "", "the `FILE` with that certificate's key")
	cobra.CheckErr(errors.Join(cmd.MarkFlagFilename("tls-cert"), cmd.MarkFlagFilename("tls-key")))
}

// listen takes the gateway's port, if there is to be one.
func (o *gatewayOptions) listen(onlyInterface string, log *slog.Logger) (err error) {
	if o.config.Addr == "" {
		if o.config.CertFile+o.config.KeyFile != "" || len(o.proxies) > 0 {
			return errors.New("--tls-cert, --tls-key and --gateway-proxy are for a node with --gateway")
		}
		return nil
	}
	// A visitor could ask for a new key at the machine's other addresses, and see which node looks it up.
	host, _, _ := net.SplitHostPort(o.config.Addr) // Listening says what is wrong with it.
	if onlyInterface != "" && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return hintedError{
			errors.New("a gateway on every address would show them all, in spite of --interface"),
			"give --gateway the one address that visitors may know, as in 203.0.113.7:8443",
		}
	}
	for _, text := range o.proxies {
		proxy, err := public.ParseProxy(text)
		if err != nil {
			return err
		}
		o.config.Proxies = append(o.config.Proxies, proxy)
	}
	o.config.Logger = log
	o.server, err = public.Listen(o.config)
	return err
}

func (o *gatewayOptions) serve(node *lanternway.Node) {
	if o.server == nil {
		return
	}
	o.server.Serve(node)
	o.config.Logger.Info("the gateway is open to anyone", "url", o.server.URL())
	if o.server.IsExposed() {
		o.config.Logger.Warn("the gateway has no TLS, so others can read its visitors' lookups, and pages on https " +
			"cannot call it; give --tls-cert and --tls-key, or name the proxy that has them with --gateway-proxy")
	}
}

func (o *gatewayOptions) close() {
	if o.server != nil {
		_ = o.server.Close() // It has nothing to save.
	}
}
