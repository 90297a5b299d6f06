package door

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// A node that has been held up finds several requests waiting, and handles them in any order. A caller
// may have given one of them up and made the next. This file has what it takes to tell.

type (
	connectionKey struct{}
	placeKey      struct{}
	arrivalKey    struct{}
)

type connection struct {
	net.Conn
	// place is that of its first request, until that has arrived.
	place atomic.Uint64
}

var places atomic.Uint64

// Accepted is the ConnContext of every server that has a door.
func Accepted(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{Conn: conn}
	c.place.Store(places.Add(1))
	return context.WithValue(ctx, connectionKey{}, c)
}

// Arrive gives r its place among requests. A server must call it for each.
func Arrive(r *http.Request) *http.Request {
	var place uint64
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		place = c.place.Swap(0)
	}
	if place == 0 {
		place = places.Add(1)
	}
	ctx := context.WithValue(r.Context(), arrivalKey{}, time.Now())
	return r.WithContext(context.WithValue(ctx, placeKey{}, place))
}

// AgeOf returns how long ago r arrived, or zero if that is not known.
func AgeOf(r *http.Request) time.Duration {
	if at, ok := r.Context().Value(arrivalKey{}).(time.Time); ok {
		return time.Since(at)
	}
	return 0
}

// PlaceOf returns a number that is higher for a request which came later, or zero.
func PlaceOf(r *http.Request) uint64 {
	place, _ := r.Context().Value(placeKey{}).(uint64)
	return place
}

// NextPlace returns a place that is later than that of every request so far.
func NextPlace() uint64 { return places.Add(1) }

// HasHungUp reports whether the caller of r is known to have given it up. The context of r tells that only some time later.
func HasHungUp(r *http.Request) bool {
	c, ok := r.Context().Value(connectionKey{}).(*connection)
	return r.Context().Err() != nil || ok && isClosed(c.Conn)
}
