# JSON and TypeScript input was altered or ignored without an error

**Found by** a model tester (clients), on ea271bc.

**Symptom.** Two keys of a batch that differed in an unpaired surrogate gave one message, and a payload executed with U+FFFD. Likewise, TypeScript accepted such a
payload and ignored an `idempotencyKey` inside a message, both verifiers accepted such a proof, and the JSON API ignored a misspelled `digest`.

**Cause.** The JSON decoders and the UTF-8 encoder replace unpaired surrogates, and nothing looked for unknown keys.

**Fix.** Each of these inputs is refused with an error that names the escape or the key. Batch lines and JSON requests also refuse repeated keys.

**Tests.** `TestParseLine`, `TestMalformedTextNamesTheCause`, `TestJSONRequestWithAnUnknownKeyIsRefused`, and in TypeScript
"input that would be changed or ignored is refused by name" and "a JSON proof with a surrogate without its pair is refused".

**Cost.** A program that passes extra keys must drop them.
