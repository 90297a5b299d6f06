package ledger

import (
	"encoding/json"

	"github.com/lanternway/lanternway/internal/record"
)

// format tells a Row on disk from what the releases of protocols 1 and 2 wrote, which has no such field.
const format = 3

// stored is JSON because an operator may one day want to rescue the list.
type stored struct {
	Format int `json:"format"`
	*Row
	Record []byte `json:"record,omitempty"`
	// Attacked says that the key was under attack at its last publish. The row's keeper notes that.
	Attacked bool `json:"attacked,omitempty"`
}

// Encode returns r as it is kept on disk.
func (r *Row) Encode(attacked bool) string {
	text, _ := json.Marshal(stored{format, r, []byte(r.Version.Signed()), attacked}) // Plain data cannot fail.
	return string(text)
}

// Decode is the inverse of Encode. It also takes the rows of earlier releases.
func Decode(text string) (r Row, attacked bool, err error) {
	s := stored{Row: &r}
	err = json.Unmarshal([]byte(text), &s)
	if err == nil && len(s.Record) > 0 {
		r.Version, err = record.Parse(string(s.Record))
	}
	if err == nil && s.Format < format {
		err = r.migrate(text)
	}
	return r, s.Attacked, err
}

// Inherit returns what another identity can take over of r: the user's offer, if that is still to be made or renewed.
func (r *Row) Inherit() Row {
	heir := Row{Label: r.Label}
	if _, renewed := r.renewedOffer(); renewed || r.unbegun() {
		heir.Words, heir.Owed = []Word{r.Word(record.User)}, true
	}
	return heir
}
