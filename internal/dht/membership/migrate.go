package membership

import "github.com/lanternway/lanternway/internal/wire"

// FirstReleasesTable returns the members that a store of the first release knew, and nothing for any later store.
func FirstReleasesTable(saved map[string]string) []wire.Contact {
	if saved[sizeKey] != "" {
		return nil
	}
	contacts, _ := wire.ParseContacts([]byte(saved[oldKey])) // Book.Restore reports the error.
	return contacts
}
