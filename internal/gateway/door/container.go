package door

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ContainerVariable is set in the image that the Dockerfile builds.
const ContainerVariable = "LANTERNWAY_IN_CONTAINER"

// HasPublishedPorts reports whether the node runs in its image, with a network of its own. A runtime without root
// passes connections to a published port on from inside that network, so that strangers seem to be on the machine.
func HasPublishedPorts() bool {
	interfaces, _ := net.Interfaces() // With none, the answer is the careful one.
	return os.Getenv(ContainerVariable) != "" && !slices.ContainsFunc(interfaces, isHardware)
}

// isHardware reports whether an interface is a device, which only the host's network has.
func isHardware(in net.Interface) bool {
	folder := filepath.Join("/sys/class/net", in.Name)
	address, _ := os.ReadFile(filepath.Join(folder, "address"))
	_, err := os.Stat(filepath.Join(folder, "device"))
	return err == nil && strings.TrimSpace(string(address)) == in.HardwareAddr.String()
}
