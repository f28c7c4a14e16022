package explorer

import (
	"errors"
	"net"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
)

// maxLookupCount bounds the reads of the socket table, which may omit a socket while others close.
const maxLookupCount = 3

// userListener accepts only the connections of one local user.
type userListener struct {
	net.Listener
	userID        int
	reportRefusal func()
}

// RestrictToUser returns a listener that closes every connection to the loopback listener unless
// the user with userID opened it, and calls onFirstRefusal for the first. It fails on a system that
// does not publish the owners of sockets.
func RestrictToUser(listener net.Listener, userID int, onFirstRefusal func()) (net.Listener, error) {
	if _, err := findSocketOwner(listener.Addr().(*net.TCPAddr), nil); err != nil {
		return nil, err
	}
	return &userListener{Listener: listener, userID: userID, reportRefusal: sync.OnceFunc(onFirstRefusal)}, nil
}

// Accept implements net.Listener.
func (l *userListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		owner, err := findSocketOwner(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
		if err == nil && owner == l.userID {
			return connection, nil
		}
		if err == nil {
			l.reportRefusal()
		}
		connection.Close()
	}
}

// findSocketOwner returns the user ID of the open TCP socket from local to remote, which is nil for
// a listening socket.
func findSocketOwner(local, remote *net.TCPAddr) (int, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	// An IPv4 connection of a dual-stack socket is in the IPv6 table.
	tables := []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6} //nolint:staticcheck // Their replacement needs a netlink library.
	for _, readTable := range slices.Repeat(tables, maxLookupCount) {
		sockets, _ := readTable() // A table that cannot be read has no match.
		for _, socket := range sockets {
			// A closed socket has no inode, and is listed with user ID 0.
			if socket.Inode == 0 || socket.LocalPort != uint64(local.Port) || !socket.LocalAddr.Equal(local.IP) {
				continue
			}
			if remote == nil && socket.RemPort == 0 || remote != nil && socket.RemPort == uint64(remote.Port) && socket.RemAddr.Equal(remote.IP) {
				return int(socket.UID), nil
			}
		}
	}
	return 0, errors.New("the socket is not in /proc/net/tcp or /proc/net/tcp6")
}
