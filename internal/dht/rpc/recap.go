package rpc

// SetUploadCap replaces the cap that ep was made with. What has been sent lately stays booked, and what waits goes on
// at its next turn.
func (ep *Endpoint) SetUploadCap(limit int) {
	next := NewUplink(limit)
	if ep.uplink != nil && next != nil {
		ep.uplink.rate = next.rate
	} else {
		ep.uplink = next
	}
}
