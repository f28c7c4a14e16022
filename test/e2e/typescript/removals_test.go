package typescript_test

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/sim/mutation"
)

// The Go verifier's files. The TypeScript verifier is edited in its compiled form.
const (
	goAncestry    = "ir/ancestry.go"
	goAttestation = "verifier/attestation.go"
	goChain       = "verifier/chain.go"
	goContents    = "verifier/proof_contents.go"
	goExcerpt     = "registry/excerpt.go"
	goExpectation = "verifier/expectation.go"
	goParse       = "proofjson/parse.go"
	goProof       = "verifier/proof.go"
	goRevision    = "registry/revision.go"

	jsDirectory   = "sdk/typescript/dist/src/verifier/"
	jsAttestation = jsDirectory + "attestation.js"
	jsChain       = jsDirectory + "chain.js"
	jsCheckpoint  = jsDirectory + "checkpoint.js"
	jsDocument    = jsDirectory + "document.js"
	jsExpectation = jsDirectory + "expectation.js"
	jsProof       = jsDirectory + "proof.js"
	jsRegistry    = jsDirectory + "registry.js"
	jsRevisions   = jsDirectory + "revisions.js"
	jsVerify      = jsDirectory + "verify.js"
)

// removal removes a rule's check, or one clause of it, from both verifiers.
type removal struct {
	// vectorName names the vector of that rule which the verifiers then accept.
	vectorName string
	// isRedundant marks a rule that only makes the error more precise: without it, a later rule
	// refuses the vector with another code or hop.
	isRedundant bool
	edits       []mutation.Edit
}

func newRemoval(vectorName string, edits ...mutation.Edit) removal {
	return removal{vectorName: vectorName, edits: edits}
}

func newRedundantRemoval(vectorName string, edits ...mutation.Edit) removal {
	return removal{vectorName: vectorName, isRedundant: true, edits: edits}
}

func replaceText(path, oldText, newText string) mutation.Edit {
	return mutation.Edit{Path: path, Old: oldText, New: newText}
}

// forceFalse makes a condition false that starts with prefix and has no || at its top level.
func forceFalse(path, prefix string) mutation.Edit {
	return replaceText(path, prefix, "false && "+prefix)
}

// forceTrue makes a condition true that starts with prefix. In JavaScript it also skips a call.
func forceTrue(path, prefix string) mutation.Edit {
	return replaceText(path, prefix, "true || "+prefix)
}

// allowTrailingBytes makes the call of decodeExactly that starts with arguments skip what it does not read.
func allowTrailingBytes(path, arguments string) mutation.Edit {
	const decodePrefix = "((input, read) => decodeExactly(input, (r) => [read(r), r.readRaw(r.remaining)][0]))("
	return replaceText(path, "decodeExactly("+arguments, decodePrefix+arguments)
}

func listRemovals() []removal {
	return slices.Concat(attestationRemovals, revisionRemovals, excerptRemovals, chainRemovals, hopRemovals,
		proofRemovals, jsonRemovals, linkRemovals)
}

var linkRemovals = []removal{
	newRemoval("cover_path_without_successor",
		forceFalse(goAncestry, "len(found.bodyHashes) == 0"),
		replaceText(jsCheckpoint, "successors.length > 0", "true")),
	newRemoval("cover_path_too_long",
		replaceText(goAncestry, "(reader, MaxCoverLength)", "(reader, 99)"),
		replaceText(jsCheckpoint, "(reader, MAX_SUCCESSOR_COUNT)", "(reader, 99)")),
	newRemoval("ancestry_too_long",
		replaceText(goAncestry, "(reader, MaxGap)", "(reader, 99)"),
		replaceText(jsCheckpoint, "(reader, MAX_SKIPPED_COUNT)", "(reader, 99)")),
	newRemoval("anchor_at_same_height",
		replaceText(goAncestry, "c.Height > earlier.Height", "true"),
		replaceText(jsCheckpoint, "height > position.height", "true")),
	newRemoval("anchor_at_earlier_time",
		replaceText(goAncestry, "c.Time >= earlier.Time", "true"),
		replaceText(jsCheckpoint, "time >= position.time", "true")),
	newRemoval("anchor_after_restore",
		forceTrue(goAncestry, "c.GetIncarnation() =="), forceTrue(jsCheckpoint, "height / INCARNATION_SPAN ===")),
}

var attestationRemovals = []removal{
	newRemoval("unknown_epoch",
		replaceText(goAttestation, "keySet.GetEpoch(number)", "keySet.GetEpoch(1)"),
		replaceText(goAttestation, "GetEpoch(attestation.Quorum.Epoch)", "GetEpoch(1)"),
		replaceText(goProof, "number := attestation.Quorum.Epoch", "number := uint32(1)"),
		replaceText(jsAttestation, "keySet.epochs[quorum.epoch - 1]", "keySet.epochs[0]")),
	newRemoval("revoked_epoch",
		forceFalse(goAttestation, "epoch.Revoked"), replaceText(jsAttestation, "!epoch.revoked", "true")),
	newRemoval("ended_epoch",
		forceFalse(goAttestation, "epoch.ValidUntil != 0"), forceTrue(jsAttestation, "epoch.valid_until === 0")),
	newRemoval("missing_signature",
		forceFalse(goRevision, "len(quorum.Signatures) < e.Threshold"),
		replaceText(goRevision, "(quorum.Signers) != e.Threshold", "(quorum.Signers) > e.Threshold"),
		forceTrue(jsAttestation, "quorum.signatures.length >="),
		replaceText(jsAttestation, "length === epoch.threshold", "length <= epoch.threshold")),
	newRemoval("surplus_signature",
		forceFalse(goRevision, "len(quorum.Signatures) > e.Threshold"), forceFalse(goRevision, "bits.OnesCount32("),
		forceTrue(jsAttestation, "quorum.signatures.length ===")),
	newRemoval("altered_last_signature",
		forceFalse(goAttestation, "index >= 0"), forceTrue(jsAttestation, "key && sig")),
}

var revisionRemovals = []removal{
	newRemoval("revision_with_trailing_byte",
		replaceText(goRevision, "reader.Finish()", "reader.Err()"), allowTrailingBytes(jsRegistry, "signed")),
	newRemoval("skipped_revision_number",
		forceFalse(goRevision, "revision.Number !="), forceTrue(jsRegistry, "changes.number ===")),
	newRemoval("other_previous_revision",
		forceFalse(goRevision, "revision.Previous !="), forceTrue(jsRegistry, "changes.previous ===")),
	newRemoval("unsigned_revision",
		replaceText(goRevision, "err = header.checkSignatures(operators)", "_ = operators"),
		forceTrue(jsRegistry, "checkOperatorQuorum(")),
	newRemoval("changed_finality_delay",
		forceFalse("registry/merge.go", "check != nil"), forceTrue(jsDirectory+"merge.js", "canReplace(old, record)")),
	newRemoval("unknown_relayer",
		replaceText("registry/validate.go", "r.checkProcesses(ledger.Relayers)", "nil"),
		forceTrue(jsRegistry, "checkRecords(merged)")),
	newRemoval("wrong_root", forceFalse(goRevision, "root != header"), forceTrue(jsRegistry, "equalBytes(root")),
	newRemoval("version_1_after_version_2",
		forceFalse(goRevision, "r.revisionDigest !="), replaceText(jsRegistry, "!this.revisionDigest", "true")),
}

var excerptRemovals = []removal{
	newRemoval("excerpt_with_trailing_byte",
		replaceText(goExcerpt, "reader.Finish()", "reader.Err()"), allowTrailingBytes(jsRevisions, "encoded")),
	newRemoval("repeated_excerpt",
		forceFalse(goExcerpt, "header.number <= previousNumber"), forceTrue(jsRevisions, "excerpt.number > previous")),
	newRemoval("missing_handover",
		replaceText(goExcerpt, "(operators); err != nil", "(operators); false"),
		forceTrue(jsRevisions, "checkOperatorQuorum(")),
	newRemoval("hidden_revocation",
		replaceText("registry/tree.go", "n.kind != nodePruned && ", ""),
		replaceText(jsDirectory+"tree.js", "tree.path !== undefined &&", "tree.path === undefined ||")),
	newRemoval("hidden_policy",
		replaceText("registry/tree.go", "n.kind != nodePruned && n.path != path", "n.kind == nodeOtherLeaf"),
		replaceText(jsDirectory+"tree.js", "!equalBytes(tree.path, path)", "true")),
	newRemoval("forked_excerpt",
		forceFalse(goExcerpt, "header.number <= knownCount"), forceTrue(jsRevisions, "!expected")),
	newRemoval("forked_revision",
		forceFalse(goContents, "!bytes.Equal("), forceTrue(jsRevisions, "bytesToHex(sha256(signed))")),
	newRemoval("signed_by_replaced_operators",
		forceFalse(goExcerpt, "skipped.operators != nil"), forceTrue(jsRevisions, "!omitsHandover")),
}

var chainRemovals = []removal{
	newRemoval("header_with_trailing_byte",
		replaceText("ir/message.go", "header, reader.Finish()", "header, reader.Err()"),
		allowTrailingBytes(jsProof, "encodedHeader")),
	newRemoval("destination_certifies_other_ledger",
		forceFalse(goProof, "checkpoint.Ledger != contents"), forceTrue(jsVerify, "checkpoint.ledger ===")),
	newRemoval("path_longer_than_chain",
		forceFalse(goChain, "hopCount != attempt"), forceTrue(jsChain, "path.length > 0")),
	newRemoval("zero_attempt_number", forceFalse(goChain, "attempt.Number == 0"), forceTrue(jsChain, "number !== 0n")),
	newRemoval("zero_sequence",
		forceFalse(goChain, "(header.ID.Sequence == 0)"), forceTrue(jsChain, "(id.sequence === 0n)")),
	newRemoval("deliver_over_settlement", forceFalse(goChain, "attempt.Kind == ir.KindDeliver"),
		replaceText(jsChain, `kind === "expire"`, `kind === "deliver" || kind === "expire"`)),
	newRemoval("cancel_over_settlement", forceFalse(goChain, "attempt.Kind == ir.KindCancel"),
		replaceText(jsChain, `kind === "expire"`, `kind === "cancel" || kind === "expire"`)),
	newRemoval("expire_over_registered_links",
		forceFalse(goChain, "attempt.Kind == ir.KindExpire"), forceTrue(jsChain, `kind !== "expire"`)),
	newRemoval("settlement_link_in_longer_path",
		forceFalse(goChain, "hopCount > 1"), replaceText(jsChain, "path.length === 1", "true")),
	newRemoval("path_ends_elsewhere", forceFalse(goChain, "last != header"), forceTrue(jsChain, "hops.at(-1)")),
	newRemoval("unknown_application",
		replaceText(goChain, "GetApplication(header.ID.Application)", `GetApplication("inbox")`),
		replaceText(jsChain, "get(id.application)", `get("inbox")`)),
	newRemoval("application_policy", replaceText(goChain, "&application.Policy", "&ir.Policy{}"),
		forceTrue(jsChain, "checkPolicy({")),
	newRemoval("policy_protocol",
		forceTrue("ir/policy.go", "len(p.Protocols) == 0"), forceTrue(jsChain, "policy.protocols.length === 0")),
	newRemoval("policy_threshold",
		replaceText("ir/policy.go", "threshold >= int(p.MinThreshold)", "true"),
		forceTrue(jsChain, "threshold >= policy")),
	newRemoval("policy_hop_count",
		forceFalse(goChain, "!policy.AcceptsHopCount"), forceTrue(jsChain, "policy.maxHops === 0")),
	newRemoval("policy_excluded_ledger",
		forceFalse(goChain, "!policy.AcceptsTransit"), forceTrue(jsChain, "index === 0")),
}

var hopRemovals = []removal{
	newRemoval("hop_off_the_path", forceFalse(goChain, "hop.Link != packet"), forceTrue(jsChain, "hop.link === path")),
	newRemoval("unknown_link",
		replaceText(goChain, "GetProfile(link)",
			"GetProfile(link); if profile == nil { profile = b.Registry.GetProfile(2) }"),
		replaceText(jsChain, "findProfile(hop.link)", "findProfile(hop.link) ?? registry.findProfile(2)")),
	newRemoval("removed_link", forceFalse(goChain, "profile.Link.Removed"), forceTrue(jsChain, "!profile.removed")),
	newRemoval("checkpoint_of_other_ledger",
		forceFalse(goChain, "checkpoint.Ledger !="), forceTrue(jsChain, "checkpoint.ledger === profile")),
	newRemoval("zero_checkpoint_height",
		forceFalse(goChain, "checkpoint.Height == 0"), replaceText(jsChain, "checkpoint.height !== 0n", "true")),
	newRemoval("zero_checkpoint_time",
		forceFalse(goChain, "checkpoint.Time == 0"), replaceText(jsChain, "checkpoint.time !== 0", "true")),
	newRemoval("evidence_with_trailing_byte",
		replaceText("ir/quorum.go", "reader.Finish()", "reader.Err()"), allowTrailingBytes(jsChain, "hop.evidence")),
	newRemoval("evidence_with_altered_signature",
		replaceText(goChain, "result = b.addPending(b.checkEvidence(", "result = (b.checkEvidence("),
		replaceText(jsChain, "checkAttestations(attestations, now)", "0")),
	newRemoval("path_starts_elsewhere",
		replaceText(goChain, "profile.From.ID != visited", "index > 0 && profile.From.ID != visited"),
		replaceText(jsChain, "from.id === (previous", "!previous || from.id === (previous")),
	newRemoval("path_with_gap",
		replaceText(goChain, "profile.From.ID != visited", "index == 0 && profile.From.ID != visited"),
		replaceText(jsChain, "from.id === (previous", "previous || from.id === (previous")),
	newRemoval("path_with_loop",
		forceFalse(goChain, "slices.Contains(visited"), replaceText(jsChain, "profile.to.id !== to.id", "true")),
	newRemoval("path_returns_to_source",
		replaceText(goChain, "Contains(visited,", "Contains(visited[1:],"),
		replaceText(jsChain, "to.id !== source", "true")),
	newRemoval("zero_batch_sequence",
		forceFalse(goChain, "hop.Sequence == 0"), forceTrue(jsChain, "hop.batchSequence")),
	newRemoval("forwarded_in_later_block",
		forceFalse(goChain, "hops[index-1].ReceivedAt !="), forceTrue(jsChain, "previous.receivedAt")),
	newRemoval("received_in_window", replaceText(goChain, "min(hop.ReceivedAt, b.now)", "b.now"),
		replaceText(jsChain, "Math.min(hop.receivedAt, now)", "now")),
	newRemoval("decided_in_window", replaceText(goChain, "min(hop.ReceivedAt, b.now)", "hop.ReceivedAt"),
		replaceText(jsChain, "Math.min(hop.receivedAt, now)", "hop.receivedAt")),
}

var proofRemovals = []removal{
	newRemoval("proof_with_trailing_byte",
		replaceText("ir/proof.go", "reader.Finish()", "reader.Err()"), allowTrailingBytes(jsProof, "input")),
	newRemoval("unneeded_invalid_revision",
		replaceText(goContents, "proof.Revisions", "nil"), replaceText(jsVerify, "proof.revisions", "[]")),
	newRemoval("missing_revision", replaceText(goContents, "deciding = nil", ""),
		replaceText(jsProof, "({ deciding }, proof)", "({ last, deciding = last }, proof)")),
	newRemoval("two_packets", forceFalse(goContents, "len(packets) != 1"),
		replaceText(jsProof, "readUint() === 1n", "readUint()"), allowTrailingBytes(jsProof, "proof.bundle")),
	newRemoval("merkle_proof_with_trailing_byte", replaceText("merkle/merkle.go", "reader.Finish()", "reader.Err()"),
		allowTrailingBytes(jsDirectory+"hashes.js", "proof")),
	newRemoval("forged_history",
		replaceText(goProof, "contents.ID.Destination); err != nil", "contents.ID.Destination); false"),
		replaceText(jsVerify, "checkChain(deciding, journey)", "[]")),
	newRemoval("zero_outcome_height",
		forceFalse(goProof, "checkpoint.Height == 0"), replaceText(jsVerify, "checkpoint.height !== 0n", "true")),
	newRemoval("zero_outcome_time",
		forceFalse(goProof, "checkpoint.Time == 0"), replaceText(jsVerify, "checkpoint.time !== 0", "true")),
	newRemoval("decided_before_arrival",
		forceFalse(goProof, "hops[last].ReceivedAt >"), forceTrue(jsVerify, "(hops.at(-1)")),
	newRemoval("executed_after_deadline", replaceText(goProof, "KindDeliver && decidedAt <= header.Deadline", "KindDeliver"),
		replaceText(jsVerify, `"deliver" && checkpoint.time <= header.deadline`, `"deliver"`)),
	newRemoval("executed_by_cancel",
		forceFalse(goProof, "!isVerdictPossible"), replaceText(jsVerify, "isVerdictAllowed(verdict, journey)", "true")),
	newRemoval("expired_acknowledgement",
		forceFalse(goProof, "kind == ir.KindAcknowledge"),
		replaceText(jsVerify, `attempt.kind !== "acknowledge"`, "true")),
	newRemoval("certified_by_source",
		forceFalse(goProof, "certified.Err != nil"),
		forceTrue(jsVerify, "checkAttestations([certificate], checkpoint")),
	newRemoval("status_of_unknown_source",
		forceFalse(goProof, "b.Registry.GetLedger(id.Source)"),
		replaceText(jsVerify, "ledgers.has(id.source)", "true")),
	newRemoval("status_with_equal_ends",
		forceFalse(goProof, "id.Source == id"), replaceText(jsVerify, "id.source !== id.destination", "true")),
	newRemoval("status_of_zero_sequence",
		forceFalse(goProof, "id.Sequence == 0"), forceTrue(jsVerify, "id.sequence !==")),
	newRemoval("status_with_other_digest",
		forceFalse(goProof, "certified.Err != nil"), forceTrue(jsVerify, "checkAttestations([certificate], 0)")),
	newRemoval("conflict_under_other_id",
		forceFalse(goExpectation, `e.ID != "" &&`), forceTrue(jsExpectation, "id === subject.id")),
	newRemoval("conflict_of_other_digest",
		forceFalse(goExpectation, "contents.Digest != e.Digest"), forceTrue(jsExpectation, "digest.toLowerCase()")),
	newRemoval("status_for_digest_alone",
		forceFalse(goExpectation, `e.ID == "" &&`), forceTrue(jsExpectation, `subject.kind !== "status"`)),
	newRemoval("conflict_without_expectation",
		forceFalse(goExpectation, "!hasDigest &&"), forceTrue(jsExpectation, `"id_conflict" || subject.digest === undefined`)),
	newRemoval("conflict_without_digest",
		forceFalse(goExpectation, "!e.AllowsUnbound &&"), forceTrue(jsExpectation, "allowUnbound === true")),
}

var jsonRemovals = []removal{
	newRemoval("json_unknown_key", forceFalse("proofjson/tree.go", "expected.Children[key] == nil"),
		forceTrue(jsDirectory+"schema.js", "Object.hasOwn(fields, key)")),
	newRemoval("json_other_network", forceFalse(goParse, "claimed != network"),
		replaceText("proofjson/encode.go", "hash(current.Network())}", "hash{1}}"),
		forceTrue(jsDocument, "document.network ===")),
	newRedundantRemoval("json_invalid_excerpt",
		replaceText(goParse, "d.Revisions, uint64(d.Outcome.Revision))", "nil, 0)"),
		replaceText(jsDocument, "document.version, document.revisions", "document.version, []")),
	newRedundantRemoval("json_unknown_ledger_name",
		replaceText(goParse, "embedded.GetLedgerByName(name)", "embedded.GetLedger(1)"),
		replaceText(jsDocument, "registry.resolveLedger(name).id", "1")),
	newRedundantRemoval("json_surplus_link",
		forceFalse(goParse, "len(d.Hops) != len(path)"),
		replaceText(goParse, "index < len(path)", "index < len(d.Hops)"),
		forceTrue(jsDocument, "hops.length === attempt")),
	newRedundantRemoval("json_link_off_the_path",
		forceFalse(goParse, "element.Link != path"), forceTrue(jsDocument, "mismatch < 0,")),
	newRedundantRemoval("json_unknown_link",
		replaceText("proofjson/encode.go", "GetProfile(passed.Link)", "GetProfile(2)"),
		replaceText(jsDocument, "findProfile(hop.link)", "findProfile(2)")),
	newRemoval("json_wrong_protocol",
		replaceText(goParse, "err = compareWithDocument(actual, expected", "_ = compareWithDocument(actual, expected"),
		forceTrue(jsDocument, "actual === value")),
}
