package tracker

import (
	"errors"
	"maps"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway"
)

// A client that starts with hundreds of seeds announces them all at once. A new download would wait behind them,
// in the client's queue and in the node's upload. So a seed gets its lookup only if there is room in both.
const (
	// rationRate is how many lookups a client's seeds get each second at the default upload cap, or a lower one. They
	// take a quarter of that, and are twice what a thousand seeds need once they are spread out.
	rationRate = 2
	// rationBurst is how many they get at once. It leaves free most of the 50 announces that libtorrent has open.
	rationBurst = 20
	// maxRations is how many clients have a ration of their own.
	maxRations = 8
)

// errRationed is always told as a warning. The seed is published, and a failure would keep some clients away for hours.
var errRationed = errors.New("no peers were looked up, since too many seeds announce at once; a later announce gets them")

// rations has one ration for each client. aria2 calls itself a seed until it has a magnet link's metadata,
// and must not go without peers because of another client's seeds.
type rations struct {
	mu       sync.Mutex
	byClient map[string]*ration
}

type ration struct {
	upload *rate.Limiter
	// open counts the lookups in progress.
	open int
}

// take reports whether a client's seed may have a lookup now. If so, call done at its end. uploadCap is 0 for none.
func (r *rations) take(client string, uploadCap int) (done func(), ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byClient == nil {
		r.byClient = map[string]*ration{}
	}
	maps.DeleteFunc(r.byClient, func(_ string, its *ration) bool {
		return its.open == 0 && its.upload.Tokens() >= rationBurst
	})
	if r.byClient[client] == nil && len(r.byClient) >= maxRations {
		client = "" // The rest share one, or a stranger would name another port each time.
	}
	if r.byClient[client] == nil {
		r.byClient[client] = &ration{upload: rate.NewLimiter(rationRate, rationBurst)}
	}
	its := r.byClient[client]
	its.upload.SetLimit(rationRate * max(rate.Limit(uploadCap)/lanternway.DefaultUploadCap, 1))
	if its.open == rationBurst || (uploadCap > 0 && !its.upload.Allow()) {
		return nil, false
	}
	its.open++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		its.open--
	}, true
}

// isQuiet reports whether a client has used little of a ration of its own.
func (r *rations) isQuiet(client string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	its := r.byClient[client]
	return its != nil && its.upload.Tokens() > rationBurst/2 && its.open < rationBurst/2
}
