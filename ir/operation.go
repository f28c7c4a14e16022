package ir

import "github.com/fallowmere/hopgate/internal/wire"

// Limits of a message's timeout.
const (
	DefaultTimeout = 24 * Hour
	MaxTimeout     = 30 * 24 * Hour
)

// Operation is a *Send, *Call, *Cancel, *Retry, *Archive, *DetachArchive, *AdvanceStream, *Resolve,
// *DeleteChannel or *Reconcile.
type Operation interface{ appendOperation(buffer []byte) []byte }

type operationKind uint8

const (
	operationSend operationKind = 1 + iota
	operationCall
	operationCancel
	operationRetry
	operationArchive
	operationDetachArchive
	operationAdvanceStream
	operationResolve
	operationDeleteChannel
	operationReconcile
	operationIdentifiedArchive
	operationKeyedSend
)

// Send saves a message for an application that accepts sends from clients.
type Send struct {
	Destination LedgerID
	Application string
	Channel     string
	Ordered     bool
	// Timeout is the time from the send's block to the deadline; 0 means DefaultTimeout.
	Timeout Duration
	Policy  Policy
	// Via pins the path to these ledgers, both ends included. Empty lets the source route.
	Via     []LedgerID
	Payload []byte
	// Key, unless nil, needs a transaction that IsScoped.
	Key *SendKey
}

func (s *Send) appendOperation(buffer []byte) []byte {
	if s.Key != nil {
		buffer = s.Key.appendFields(append(buffer, byte(operationKeyedSend)))
	}
	return s.appendWithoutKey(buffer)
}

func (s *Send) appendWithoutKey(buffer []byte) []byte {
	buffer = wire.AppendBytes(wire.AppendUint(append(buffer, byte(operationSend)), s.Destination), s.Application)
	buffer = wire.AppendUint(wire.AppendBool(wire.AppendBytes(buffer, s.Channel), s.Ordered), s.Timeout)
	return wire.AppendBytes(AppendLedgers(s.Policy.Append(buffer), s.Via), s.Payload)
}

// Call runs an application's OnCall handler.
type Call struct {
	Application string
	Input       []byte
}

func (c *Call) appendOperation(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(append(buffer, byte(operationCall)), c.Application), c.Input)
}

// Cancel asks the source for cancel attempts. Only the message's sender or an administrator may.
type Cancel struct{ ID MessageID }

func (c *Cancel) appendOperation(buffer []byte) []byte {
	return c.ID.Append(append(buffer, byte(operationCancel)))
}

// Retry asks the source for one more attempt now. Only the message's sender or an administrator may.
type Retry struct {
	ID MessageID
	// Via is as in Send, for this attempt only.
	Via []LedgerID
}

func (r *Retry) appendOperation(buffer []byte) []byte {
	return AppendLedgers(r.ID.Append(append(buffer, byte(operationRetry))), r.Via)
}

// Archive reports that an archive holds the ledger's history up to the record at Index. From then
// on pruning stays behind it. Only an administrator may send it.
type Archive struct {
	Index uint64
	// ID names the archive, and may be empty. The first archive with an ID owns the ledger's cursor,
	// and the ledger refuses every other one.
	ID string
	// ReplacesOwner makes ID the owner although the cursor has another one. It needs an ID.
	ReplacesOwner bool
}

func (a *Archive) appendOperation(buffer []byte) []byte {
	if a.ID == "" {
		return wire.AppendUint(append(buffer, byte(operationArchive)), a.Index)
	}
	buffer = wire.AppendUint(append(buffer, byte(operationIdentifiedArchive)), a.Index)
	return wire.AppendBool(wire.AppendBytes(buffer, a.ID), a.ReplacesOwner)
}

// DetachArchive removes the archive cursor, so that pruning follows the history quota alone until
// the next Archive. Only an administrator may send it.
type DetachArchive struct{}

func (*DetachArchive) appendOperation(buffer []byte) []byte {
	return append(buffer, byte(operationDetachArchive))
}

// AdvanceStream raises the sequence of a stream's next message to Next. No message gets a skipped
// sequence. Only an administrator may send it.
type AdvanceStream struct {
	Destination LedgerID
	Application string
	Next        uint64
}

func (a *AdvanceStream) appendOperation(buffer []byte) []byte {
	buffer = wire.AppendUint(append(buffer, byte(operationAdvanceStream)), a.Destination)
	return wire.AppendUint(wire.AppendBytes(buffer, a.Application), a.Next)
}

// Resolve settles a message whose outcome is unknown with Outcome. Only an administrator may send it.
type Resolve struct {
	ID      MessageID
	Outcome Outcome
}

func (r *Resolve) appendOperation(buffer []byte) []byte {
	return r.Outcome.Append(r.ID.Append(append(buffer, byte(operationResolve))))
}

// DeleteChannel removes a closed ordered channel whose messages have all settled. Only its sender or
// an administrator may.
type DeleteChannel struct {
	Destination LedgerID
	Application string
	// Sender is empty for a channel of the application's own messages.
	Sender, Channel string
}

func (d *DeleteChannel) appendOperation(buffer []byte) []byte {
	buffer = wire.AppendUint(append(buffer, byte(operationDeleteChannel)), d.Destination)
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, d.Application), d.Sender), d.Channel)
}

// Reconcile tells a restored ledger that an owner has accounted for the writes of the lost blocks.
type Reconcile struct {
	// Sender or Application names the owner. If both are empty, the operation applies to every owner.
	Sender, Application string
	// Channels ends the refusal of ordered sends, and Keys that of unknown idempotency keys.
	Channels, Keys bool
}

func (r *Reconcile) appendOperation(buffer []byte) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, byte(operationReconcile)), r.Sender), r.Application)
	return wire.AppendBool(wire.AppendBool(buffer, r.Channels), r.Keys)
}

// AppendLedgers appends the ledgers of a path.
func AppendLedgers(buffer []byte, ledgers []LedgerID) []byte {
	buffer = wire.AppendUint(buffer, len(ledgers))
	for _, ledger := range ledgers {
		buffer = wire.AppendUint(buffer, ledger)
	}
	return buffer
}

// ReadLedgers reads the ledgers of a path: at most MaxHops + 1.
func ReadLedgers(reader *wire.Reader) (ledgers []LedgerID) {
	for range reader.Bounded(MaxHops + 1) {
		ledgers = append(ledgers, ReadLedgerID(reader))
	}
	return ledgers
}

func readSend(reader *wire.Reader, send *Send) *Send {
	*send = Send{
		Destination: ReadLedgerID(reader),
		Application: ReadName(reader),
		Channel:     ReadName(reader),
		Ordered:     reader.Bool(),
		Timeout:     Duration(reader.Bounded(MaxTime)),
		Policy:      ReadPolicy(reader),
		Via:         ReadLedgers(reader),
		Payload:     reader.Blob(),
	}
	return send
}

// readOperation uses the memory of send if the operation is one.
func readOperation(reader *wire.Reader, send *Send) Operation {
	switch readEnum(reader, operationKeyedSend) {
	case operationSend:
		return readSend(reader, send)
	case operationKeyedSend:
		key := readSendKey(reader)
		readEnum(reader, operationSend)
		readSend(reader, send).Key = key
		return send
	case operationCall:
		return &Call{Application: ReadName(reader), Input: reader.Blob()}
	case operationCancel:
		return &Cancel{ID: ReadMessageID(reader)}
	case operationRetry:
		return &Retry{ID: ReadMessageID(reader), Via: ReadLedgers(reader)}
	case operationArchive:
		return &Archive{Index: reader.Uint()}
	case operationIdentifiedArchive:
		archive := &Archive{Index: reader.Uint(), ID: ReadName(reader), ReplacesOwner: reader.Bool()}
		if archive.ID == "" {
			reader.Fail("the archive ID is empty")
		}
		return archive
	case operationAdvanceStream:
		return &AdvanceStream{Destination: ReadLedgerID(reader), Application: ReadName(reader), Next: reader.Uint()}
	case operationResolve:
		return &Resolve{ID: ReadMessageID(reader), Outcome: ReadOutcome(reader)}
	case operationDeleteChannel:
		return &DeleteChannel{
			Destination: ReadLedgerID(reader), Application: ReadName(reader),
			Sender: ReadName(reader), Channel: ReadName(reader),
		}
	case operationReconcile:
		return &Reconcile{
			Sender: ReadName(reader), Application: ReadName(reader), Channels: reader.Bool(), Keys: reader.Bool(),
		}
	default:
		return &DetachArchive{}
	}
}
