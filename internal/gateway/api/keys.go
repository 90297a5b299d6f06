package api

import (
	"bufio"
	"io"
	"mime/multipart"
	"net/http"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/filekey"
	"github.com/lanternway/lanternway/internal/usertext"
)

// uploadGap is how long an upload may stand still. It may take any time in all, since none of it is kept.
const uploadGap = time.Minute

// Meanings answers a request to say what some files and links stand for, in their order.
type Meanings struct {
	Items []Meaning `json:"items"`
}

// A Meaning is a [filekey.Meaning] in JSON, or why there is none.
type Meaning struct {
	Keys    []lanternway.Key `json:"keys,omitempty"`
	Name    string           `json:"name,omitempty"`
	Private bool             `json:"private,omitempty"`
	Error   string           `json:"error,omitempty"`
}

// keysOf is for the page. A browser can neither name a file's path nor hash one that does not fit in memory.
func keysOf(w http.ResponseWriter, r *http.Request) error {
	r.Body = io.NopCloser(bufio.NewReaderSize(upload{r.Body, http.NewResponseController(w)}, 256<<10))
	parts, err := r.MultipartReader()
	if err != nil {
		return invalid("the body must be multipart/form-data, with a part for each file or link")
	}
	items := []Meaning{}
	for {
		part, err := parts.NextRawPart()
		switch {
		case err == io.EOF: //nolint:errorlint // A body that breaks off gives a wrapped one.
			send(w, Meanings{items})
			return nil
		case err != nil:
			return invalid("%w", err)
		case len(items) == MaxBatch:
			return invalid("there may be %d files and links at most", MaxBatch)
		}
		m, err := meaningOf(part)
		item := Meaning{Keys: m.Keys, Name: fitName(m.Name), Private: m.Private}
		if err != nil {
			item.Error = err.Error()
		}
		items = append(items, item)
	}
}

func meaningOf(part *multipart.Part) (m filekey.Meaning, err error) {
	if part.FormName() != "link" {
		m, _, err = filekey.Read(part.FileName(), part)
		return m, err
	}
	link, err := usertext.ReadAtMost(part, maxBody)
	if err == nil {
		m.Content, err = lanternway.ParseContent(link)
	}
	return m, err
}

type upload struct {
	body       io.Reader
	connection *http.ResponseController
}

func (u upload) Read(b []byte) (int, error) {
	_ = u.connection.SetReadDeadline(time.Now().Add(uploadGap)) // Without one, the server's own applies.
	return u.body.Read(b)
}
