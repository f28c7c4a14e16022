package bench

import (
	"context"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// producerBufferBytes lets a source be unreachable for a while before sends are refused locally.
const producerBufferBytes = 256 << 20

// sender is a client with its producers.
type sender struct {
	*client.Client
	producers map[ir.LedgerID]*client.Producer
}

// senderSet is keyed by Load.Client.
type senderSet map[string]*sender

// openSenders opens the clients of options. The caller must call closeClients, also after an error.
func openSenders(options *Options) (senderSet, error) {
	senders, names := senderSet{}, map[string]string{"": options.Client}
	for _, load := range options.Loads {
		if load.Client != "" {
			names[load.Client] = load.Client
		}
	}
	for key, name := range names {
		opened, err := client.Open(string(options.Directory), client.Options{Name: name})
		if err != nil {
			return senders, err
		}
		senders[key] = &sender{Client: opened, producers: map[ir.LedgerID]*client.Producer{}}
	}
	return senders, nil
}

func (s *sender) getProducer(source *registry.Ledger, options *Options) (producer *client.Producer, err error) {
	producer = s.producers[source.ID]
	if producer == nil {
		producer, err = s.NewProducerWithOptions(source.Name, client.ProducerOptions{
			ContinueAfterRefusal: true,
			BufferBytes:          producerBufferBytes,
			RefuseWhenFull:       true,
			RefuseWhenOverloaded: options.RefuseWhenOverloaded,
		})
		if err == nil {
			s.producers[source.ID] = producer
		}
	}
	return producer, err
}

// abortProducers fails the unanswered sends at once. The tracker counts them.
func (s senderSet) abortProducers() {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	for _, opened := range s {
		for _, producer := range opened.producers {
			_ = producer.Close(ended)
		}
	}
}

func (s senderSet) closeClients() {
	for _, opened := range s {
		opened.Close()
	}
}
