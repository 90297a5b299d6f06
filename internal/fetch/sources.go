package fetch

import "slices"

// urlsEach is how many of one provider's URLs are tried.
const urlsEach = 4

// SourcesOf keeps the order of some providers, and has each one's first URL before anyone's second. offer returns a
// provider's URLs, and whether it is the user's own node.
func SourcesOf[Provider any](providers []Provider, offer func(Provider) (urls []string, own bool)) (sources []Source) {
	for i := range urlsEach {
		for _, p := range providers {
			urls, own := offer(p)
			if i < len(urls) && !slices.Contains(sources, Source{urls[i], own}) {
				sources = append(sources, Source{urls[i], own})
			}
		}
	}
	return sources
}
