package ir

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/shorthash"
	"github.com/fallowmere/hopgate/internal/wire"
)

// Path is a list of 1 to MaxHops links, padded with zeros. The zero value is no path.
type Path [MaxHops]LinkID

// NewPath returns the path of links, of which there must be at most MaxHops.
func NewPath(links ...LinkID) (path Path) {
	copy(path[:], links)
	return path
}

// Len returns the number of links.
func (p Path) Len() int {
	if index := slices.Index(p[:], 0); index >= 0 {
		return index
	}
	return MaxHops
}

// Links returns the links without the padding.
func (p Path) Links() []LinkID { return p[:p.Len()] }

// Reverse returns the path in the opposite direction.
func (p Path) Reverse() (reversed Path) {
	links := p.Links()
	for index, link := range links {
		reversed[len(links)-1-index] = link.Reverse()
	}
	return reversed
}

// Append appends the canonical encoding.
func (p Path) Append(buffer []byte) []byte {
	links := p.Links()
	buffer = append(buffer, byte(len(links)))
	for _, link := range links {
		buffer = wire.AppendUint(buffer, link)
	}
	return buffer
}

// ReadPath reads a path, which may be empty.
func ReadPath(reader *wire.Reader) (path Path) {
	for index := range reader.Bounded(MaxHops) {
		path[index] = ReadLinkID(reader)
	}
	return path
}

// ReadLinkID reads a link ID, which is at least 2.
func ReadLinkID(reader *wire.Reader) LinkID {
	link := LinkID(reader.Uint32())
	if link < 2 {
		reader.Fail("link ID %d", link)
	}
	return link
}

// AttemptKind is what an attempt asks of the destination.
type AttemptKind uint8

// Attempt kinds.
const (
	// KindDeliver executes the message unless it has an outcome.
	KindDeliver AttemptKind = 1 + iota
	// KindCancel fails the message unless it has an outcome.
	KindCancel
	// KindExpire fails the message after its deadline, or in the retirement of one of its ends, unless it has an outcome.
	// It is the only kind besides KindAcknowledge that a settlement link carries.
	KindExpire
	// KindAcknowledge carries outcomes from a stream's destination to its source.
	KindAcknowledge
)

// String returns the kind's name in the API.
func (k AttemptKind) String() string {
	return getEnumName(k, "deliver", "cancel", "expire", "acknowledge")
}

// getEnumName returns the name of a 1-based enumeration value.
func getEnumName[T ~uint8](value T, names ...string) string {
	if value == 0 || int(value) > len(names) {
		return "unknown"
	}
	return names[value-1]
}

// readEnum reads a byte in [1, last].
func readEnum[T ~uint8](reader *wire.Reader, last T) T {
	value := T(reader.Byte())
	if value == 0 || value > last {
		reader.Fail("enumeration value %d is outside 1 to %d", value, last)
	}
	return value
}

// Attempt is one try of a message over one path. Only the message's source creates attempts.
type Attempt struct {
	// Number is 1 for the first attempt. Later attempts of a message have increasing numbers.
	// An acknowledgement has the highest number among the attempts that it answers.
	Number uint64
	Kind   AttemptKind
	Path   Path
	// Settled is the sequence up to which the source knows every outcome of the stream.
	Settled uint64
}

// Append appends the canonical encoding.
func (a *Attempt) Append(buffer []byte) []byte {
	return wire.AppendUint(a.Path.Append(append(wire.AppendUint(buffer, a.Number), byte(a.Kind))), a.Settled)
}

// ReadAttempt reads an attempt.
func ReadAttempt(reader *wire.Reader) Attempt {
	return Attempt{Number: reader.Uint(), Kind: readEnum(reader, KindAcknowledge), Path: ReadPath(reader), Settled: reader.Uint()}
}

// Hash returns the attempt hash, which starts the receipt chain.
func (a *Attempt) Hash(messageDigest Hash) Hash {
	var storage hashInput
	return shorthash.Sum(a.Append(storage.start(tagAttempt, &messageDigest)))
}
