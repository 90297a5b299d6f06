package disk

import "time"

// rereadGap is how often a read that has failed is tried again.
const rereadGap = 2 * time.Second

// A failedRead is the last read that the disk could not make.
type failedRead struct {
	err   error
	again func(done func(error))
}

// ReadFailed takes a read that has failed, and a way to make it again. ReadErr reports it until that succeeds.
func (j *Journal) ReadFailed(err error, again func(done func(error))) {
	if j.unread == nil {
		j.env.Warn("cannot read from the data folder, so this node refuses the requests that need it; check the disk", "error", err)
		j.env.After(rereadGap, j.reread)
	}
	j.unread = &failedRead{err, again}
}

// ReadErr returns why reads fail, if they do.
func (j *Journal) ReadErr() error {
	if j.unread == nil {
		return nil
	}
	return readError{j.unread.err}
}

func (j *Journal) reread() {
	tried := j.unread
	tried.again(func(err error) {
		if err != nil || j.unread != tried {
			j.env.After(rereadGap, j.reread)
			return
		}
		j.unread = nil
		j.env.Inform("the disk can be read again")
	})
}

// A readError is an ErrFailed that is about reading.
type readError struct{ cause error }

func (e readError) Error() string   { return "cannot read from the data folder: " + e.cause.Error() }
func (e readError) Unwrap() []error { return []error{ErrFailed, e.cause} }
