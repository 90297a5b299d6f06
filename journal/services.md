# Services, the image and /healthz

**The problem.** A node is useful only while it runs, and only Debian could keep one running.

**macOS: a launch agent, not a daemon.** It needs no administrator, and uses the data folder that the user's own node had. It stops when the user logs out.

**Windows: a service under a virtual account.** `NT SERVICE\lanternway` has no rights and a private profile. The alternative, a folder under `ProgramData`, can be made in advance
by any user and is readable by all until its permissions are set, and we have no Windows to test such code on. The service reports that it runs before it mints, since Windows waits only 30 seconds.

On both, the link is an argument of the service. Writing it into the data folder would overwrite the network file of an identity that belongs elsewhere.

**Health** is the diagnosis in one bit: no grave finding, and not still joining. A home that strangers cannot reach is healthy, and so is a founder who is alone, since a restart
would help neither. The image has no shell or curl, so `lanternway status --check` asks for it.

## What has been run
| | Run | Never run |
|---|---|---|
| Dockerfile | Built with buildah, with the machine's Go in place of the `golang` image. Two containers, one joined by the other's link (`make platforms`) | Docker itself, the real base image, a bridged network, the engine's own health check |
| Windows | Under Wine 8: install, start, replace, log, stop and uninstall (`make platforms`) | Windows itself. So the virtual account and its profile, the start at boot, the restart after a failure, and the firewall rule |
| macOS | It compiles, and the calls and the property list are tested against a stand-in for `launchctl` (`make test`) | macOS itself |
