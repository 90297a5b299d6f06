package main

import (
	"os"
	"regexp"
	"strings"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/usertext"
)

const hidden = "xxxxx"

var (
	// userInfo runs to the last @ of a word, since a mistyped password may have a slash or another @ in it.
	userInfo = regexp.MustCompile(`://[^\s"]*@`)
	// tokenParameter may be escaped, as it is in a magnet link's tracker.
	tokenParameter = regexp.MustCompile(`(?i)(token(?:=|%3d))[\w.~-]+`)
)

// shortestSecret keeps a password such as "a" from blanking out parts of ordinary words.
const shortestSecret = 6

// withoutSecrets blanks out tokens and passwords. Errors quote what was typed, and end up in bug reports.
func withoutSecrets(text string) string {
	text = userInfo.ReplaceAllString(text, "://"+hidden+"@")
	text = tokenParameter.ReplaceAllStringFunc(text, func(parameter string) string {
		if strings.HasSuffix(parameter, "=TOKEN") {
			return parameter // Hints show where a token goes.
		}
		return tokenParameter.ReplaceAllString(parameter, "${1}"+hidden)
	})
	for _, secret := range []string{givenToken(), os.Getenv(passwordVariable)} {
		if len(secret) >= shortestSecret {
			text = strings.ReplaceAll(text, secret, hidden)
		}
	}
	return text
}

// givenToken returns the token in the environment. A shell may have put it there from a file saved on Windows.
func givenToken() string {
	return usertext.Clean(strings.ToValidUTF8(os.Getenv(api.TokenVariable), ""))
}
