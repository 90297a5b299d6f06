package torrent

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// A Remote says how to reach a client's remote control.
type Remote struct {
	// URL may have a user and a password.
	URL url.URL
	// Proxy is the login of a proxy in front of the client, if that is another.
	Proxy *url.Userinfo
	// Certificate is the SHA-256 fingerprint of one that is trusted though no authority has signed it, in hex.
	Certificate string
}

// ErrLogin means that a client wants a user name and password, or others than it was given.
var ErrLogin = errors.New("the client refuses the login")

// ErrRefused means that a client turns the caller away, whatever its login.
var ErrRefused = errors.New("the client refuses this caller")

// errDeclined means that a client has understood a call and failed at it, so that others may well succeed.
var errDeclined = errors.New("the client answers")

// A CertificateError means that a client's certificate is not trusted.
type CertificateError struct {
	// Fingerprint is as in a [Remote].
	Fingerprint string
	Cause       error
}

func (e *CertificateError) Error() string { return e.Cause.Error() }

// http takes no proxy from the environment, since a password goes with each call.
func (r Remote) http() *http.Client {
	jar, _ := cookiejar.New(nil) // It has no options to fail on.
	transport := new(http.Transport)
	// On loopback nobody is in between, and plain HTTP is taken there too.
	if r.Certificate != "" || door.IsLoopback(r.URL.Hostname()) {
		//nolint:gosec // verify takes the place of the usual check.
		transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true, VerifyConnection: r.verify}
	}
	// The exception is for this host alone, and so is the password.
	stay := func(next *http.Request, earlier []*http.Request) error {
		if next.URL.Hostname() != r.URL.Hostname() || len(earlier) > maxRedirects {
			return fmt.Errorf("it sends the call on to %s; give that URL if it is the client's", next.URL.Host)
		}
		return nil
	}
	return &http.Client{Transport: transport, Jar: jar, Timeout: time.Minute, CheckRedirect: stay}
}

const maxRedirects = 10

func (r Remote) verify(state tls.ConnectionState) error {
	want := strings.ToLower(strings.ReplaceAll(r.Certificate, ":", ""))
	if got := fmt.Sprintf("%x", sha256.Sum256(state.PeerCertificates[0].Raw)); want != "" && got != want {
		return &CertificateError{got, errors.New("the client has another certificate than the one that was given")}
	}
	return nil
}

func send(c *http.Client, r *http.Request) (*http.Response, error) {
	response, err := c.Do(r)
	if bad, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return nil, &CertificateError{fmt.Sprintf("%x", sha256.Sum256(bad.UnverifiedCertificates[0].Raw)), bad}
	}
	return response, explainSilence(r, err)
}

func setLogin(r *http.Request, login *url.Userinfo) {
	if login != nil {
		password, _ := login.Password()
		r.SetBasicAuth(login.Username(), password)
	}
}

func explainSilence(r *http.Request, err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the client at %s has not answered in time, so it may be paused, busy or stuck", r.URL.Host)
	}
	return err
}

// maxReason is more than a client's page about a refusal has.
const maxReason = 4 << 10

var markup = regexp.MustCompile(`<[^>]*>`)

// readReply decodes a response's JSON into reply, unless that is nil.
func readReply(response *http.Response, reply any) error {
	body, err := io.ReadAll(response.Body)
	at := url.URL{Scheme: response.Request.URL.Scheme, Host: response.Request.URL.Host, Path: response.Request.URL.Path}
	// Both clients say why they turn a caller away, such as a whitelist or a ban. qBittorrent says nothing of a login.
	reason := strings.Join(strings.Fields(markup.ReplaceAllString(string(body[:min(len(body), maxReason)]), " ")), " ")
	reason = strings.TrimSuffix(reason, http.StatusText(response.StatusCode))
	switch status := response.StatusCode; {
	case err != nil:
		return explainSilence(response.Request, err)
	case status == http.StatusUnauthorized, status == http.StatusForbidden && reason == "":
		return ErrLogin
	case status == http.StatusForbidden, status == http.StatusMisdirectedRequest:
		return fmt.Errorf("%w: %.400q", ErrRefused, reason)
	case status == http.StatusNotFound, status == http.StatusConflict, status == http.StatusBadRequest:
		return fmt.Errorf("%w %q at %v", errDeclined, response.Status, &at)
	case status/100 != 2:
		return fmt.Errorf("%v answers %q", &at, response.Status)
	case reply != nil && json.Unmarshal(body, reply) != nil:
		return fmt.Errorf("some other program answers at %v", &at)
	}
	return nil
}
