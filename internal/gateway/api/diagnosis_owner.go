package api

import "fmt"

// These checks are about an identity or a data folder that has been copied.

// twin is no problem for /healthz, since each restart that a supervisor made would take the records back.
func twin(p patient) *Finding {
	if p.TwinSeen.IsZero() {
		return nil
	}
	where := ""
	if p.TwinAddress.IsValid() {
		where = " at " + p.TwinAddress.String()
	}
	return &Finding{
		"identity-in-use", levelWarning, "Another machine uses this node's identity",
		fmt.Sprintf("A node%s has signed a record with the same identity while this one was running, last at %s. "+
			"Both publish the same pointers and records, so readers get those of whichever was given them last, and may get "+
			"one machine's address with the other's port. This node leaves the other's records alone.",
			where, p.TwinSeen.UTC().Format("15:04 MST on 2 January")),
		"Stop one of the two, and restart the other. If both are to run, give one an empty data folder, so that it makes " +
			"an identity of its own. If the other machine is not yours, the identity is stolen: make a new one.",
	}
}

func copied(p patient) *Finding {
	if p.Waiting == 0 || p.cutOff() {
		return nil
	}
	return &Finding{
		"copied-folder", levelWarning, "Old records wait for more members",
		fmt.Sprintf("This data folder is a copy that has not run for about two weeks or more. If it is a backup, members who "+
			"have not answered may hold later versions, so %d of its records and pointers are not renewed yet.", p.Waiting),
		"They are once 8 members have answered together, or each has at some time, or after the network's longest lifetime. If they are current, provide " +
			"the keys or set the pointers again, which takes effect at once.",
	}
}

func backupEnded(p patient) *Finding {
	if p.Missing == 0 {
		return nil
	}
	return &Finding{
		"backup-outdated", levelWarning, "Some of this backup's records are not published",
		fmt.Sprintf("This data folder is a backup, and the node stopped renewing %d of its records and pointers after that "+
			"was made. Most likely you withdrew them.", p.Missing),
		"\"lanternway list\" and \"lanternway pointer list\" show which. Withdraw them, or give them again.",
	}
}
