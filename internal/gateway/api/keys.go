package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/filekey"
	"github.com/lanternway/lanternway/internal/keylist"
	"github.com/lanternway/lanternway/internal/usertext"
)

// uploadGap is how long an upload may stand still. It may take any time in all, since none of it is kept.
const uploadGap = time.Minute

// maxListed bounds the memory that an answer takes.
const maxListed = 100_000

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
	// Line is where it stands in a list. PassedOver says that Error is only a remark.
	Line       int  `json:"line,omitempty"`
	PassedOver bool `json:"passed_over,omitempty"`
}

// keysOf is for the page. A browser can neither name a file's path nor hash one that does not fit in memory.
func keysOf(w http.ResponseWriter, r *http.Request) error {
	r.Body = io.NopCloser(bufio.NewReaderSize(upload{r.Body, http.NewResponseController(w)}, 256<<10))
	parts, err := r.MultipartReader()
	if err != nil {
		return invalid("the body must be multipart/form-data, with a part for each file or link")
	}
	items := []Meaning{}
	for count := 0; ; count++ {
		part, err := parts.NextRawPart()
		switch {
		case err == io.EOF: //nolint:errorlint // A body that breaks off gives a wrapped one.
			send(w, Meanings{items})
			return nil
		case err != nil:
			return invalid("%w", err)
		case count == MaxBatch:
			return invalid("there may be %d files and links at most", MaxBatch)
		case part.FormName() == "list":
			items, err = appendList(items, part)
			if err != nil {
				return err
			}
			continue
		}
		m, err := meaningOf(part)
		item := Meaning{Keys: m.Keys, Name: fitName(m.Name), Private: m.Private}
		if path := pathOf(part); strings.Contains(path, "/") && filekey.IsBookkeeping(path) {
			item, err = Meaning{PassedOver: true}, fmt.Errorf("%s is %w", path, filekey.ErrBookkeeping)
		}
		if err != nil {
			item.Error = err.Error()
		}
		items = append(items, item)
	}
}

// appendList reads a list as the command does. No line is taken for a path, since the node reads no files.
func appendList(items []Meaning, list io.Reader) ([]Meaning, error) {
	for e := range keylist.Read(list, func(string) bool { return false }) {
		if len(items) == maxListed {
			return nil, invalid(`a list may have %d entries at most; give a longer one to "lanternway provide -"`, maxListed)
		}
		item := Meaning{Keys: e.Keys, Name: fitName(e.Name), Private: e.Private, Line: e.Line}
		if e.Err != nil {
			item = Meaning{Error: e.Err.Error(), Line: e.Line, PassedOver: errors.Is(e.Err, keylist.ErrComment)}
		}
		items = append(items, item)
	}
	return items, nil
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

// pathOf returns a file's name with the folders that it was chosen in, if any.
func pathOf(part *multipart.Part) string {
	_, parameters, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition")) // It may have no name.
	return parameters["filename"]
}

type upload struct {
	body       io.Reader
	connection *http.ResponseController
}

func (u upload) Read(b []byte) (int, error) {
	_ = u.connection.SetReadDeadline(time.Now().Add(uploadGap)) // Without one, the server's own applies.
	return u.body.Read(b)
}
