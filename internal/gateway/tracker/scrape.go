package tracker

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/lanternway/lanternway"
)

// scrapeTime is how long a scrape goes on. libtorrent gives up on a tracker that has been silent for ten seconds.
const scrapeTime = 9 * time.Second

const scrapePeriod = 30 * time.Minute

// scrape counts the members of each torrent that it is asked about. It leaves out those whose lookup does not settle or
// get its turn in time, and a client then shows what it knew before. Lists take turns, and hold up no announce.
func (t *Tracker) scrape(request *http.Request) (any, error) {
	hashes, err := ReadScrape(request)
	if err != nil {
		return nil, err
	}
	var keys []lanternway.Key
	for _, hash := range hashes {
		keys = append(keys, KeyOf(hash))
	}
	// Clients ask in a fixed order, and the same torrents would be left out each time.
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })

	ctx, cancel := context.WithTimeout(request.Context(), scrapeTime)
	defer cancel()
	files := map[string]counts{}
	for l := range t.node.FindAll(ctx, keys, lanternway.Query{Limit: maxPeers}) {
		if records, doubt := hintsOf(l.Answer, l.Err); doubt == nil {
			s := swarmOf(records)
			files[hashOf(keys[l.Index])] = counts{Complete: len(s.seeders), Incomplete: len(s.downloaders)}
		}
	}
	reply := map[string]any{"files": files}
	// Transmission scrapes all its torrents in each scrapePeriod. For a large library that must not exceed one a second.
	if needed := t.node.Summary().Published; needed > seconds(scrapePeriod) {
		reply["flags"] = map[string]int{"min_request_interval": needed}
	}
	return reply, nil
}
