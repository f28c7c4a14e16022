package ledgerclient

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
)

// proxyDelay is how long a search lasts before the client also asks a leader through the replica that named
// it. A shorter delay would select proxies for leaders whose handshake is only slow.
const proxyDelay = time.Second

// getNextHop returns the name of the replica that gets the frames for the target.
func (c *Client) getNextHop() string {
	if c.hasProxy() {
		return c.proxy
	}
	return c.replicas[c.target]
}

func (c *Client) hasProxy() bool { return c.hasLeader && c.proxy != "" }

func (c *Client) sendToTarget(frame []byte) {
	if c.hasProxy() {
		c.sendThroughProxy(c.proxy, c.target, frame)
	} else {
		c.env.Send(c.replicas[c.target], frame)
	}
}

func (c *Client) sendThroughProxy(proxy string, replicaIndex int, frame []byte) {
	envelope := clientwire.Envelope{Kind: clientwire.KindForward, ReplicaIndex: replicaIndex, Frame: frame}
	c.env.Send(proxy, envelope.Encode())
}

func (c *Client) encodeProbe() []byte {
	return clientwire.Request{Kind: clientwire.KindProbe, Ledger: c.ledger}.Encode()
}
