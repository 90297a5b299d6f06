package keeper

// admit reports whether there is room for a new copy: first come, first served.
func (k *Keeper) admit(c *Copy) bool { return k.bytes+len(c.Record.Signed()) <= k.quota }
