# One reader for each kind of input

## The problem

Inputs written after public bug reports about similar programs failed in 25 ways at the command alone. Most were refusals, such as a
byte-order mark or a line of `sha256sum`. Two were silent: a `.torrent.added` file was saved under its SHA-256, and `find` on a hybrid torrent
asked only for its version 1 hash. Magnet links were parsed in two places, which had already caused [one bug](bugs/commands/g7-hybrid-links.md).

## What was chosen

| Kind | Reader | Rule |
|---|---|---|
| Bytes to text | `internal/usertext` | One call of x/text's `BOMOverride`. Nothing is detected |
| A key | `ParseContent` | Unwrap, then go by the scheme. It returns all of a link's keys |
| A list | `internal/keylist` | A path, else a known program's line, else a row of a table |
| A link | `files.ParseLink` | Keep the base32 letters after the prefix, and let zlib find the end |
| A torrent | `torrent.Read` | By content. The name only turns a failure into an error |

The link is the one place where being lenient is free. Its stream ends itself and has a checksum, so a greeting or a signature after it
cannot change what is read, and no list of mail programs' habits is needed. Hashes have no checksum, so each leniency there was weighed
against what it could misread.

## Options that lost

These were weighed against the inputs that they would misread, and were not built.

- **The first word of a line is the key.** It is one line of code, and passes the known cases. It silently drops the second hash of `A B`,
  and cannot read BSD sums or a table whose first column is a name.
- **Any hash anywhere in the line.** It takes the name for the key in `md5sum`'s line for a file that is named by its SHA-256, and the owner in
  a line of JSON. So the programs whose names are free text have a pattern each, and elsewhere several hashes among other text are an error.
- **Trimming all trailing punctuation.** PowerShell cuts a long hash and adds `...`. Cut at 40 digits, it would pass for a SHA-1. One mark is trimmed.
- **32 letters are always base32.** One MD5 sum in 10,000 has only the digits that base32 has too, so text that is all hex is never base32. A file with
  such a name also wins, as it did before.
- **`/ipfs/CID/file` stands for its root.** That publishes another key than the user means. It is refused.
- **`url.ParseQuery` for magnet links.** It drops a parameter with `;` or a bare `%`. The BitTorrent library that we have knows no `btmh`.
- **Normalising a network's name to NFC.** The name is part of the network's ID, so that would change existing networks.

## Hybrid lookups

The union is in the node, so that the page and HTTP have it too. Keys are read one after the other. Reading both at once would be faster, but a
page cannot be resumed from its middle, so two full pages cannot be cut to one limit. Most providers have both hashes, and a first design that only
removed repeats within an answer would have given nearly every owner twice over a walk. The cursor therefore carries 8 bytes for each of the first 512 providers.

## Variants

Ten samples (five lists, an offer, a network file, a link, a config and a token, as text, tables, JSON and TOML) were saved again in the ways
that editors and spreadsheets do. No list was silently misread. A cell with a line break and a Markdown fence were refused, and are now read. A title above
a table and a row of totals are still reported as bad lines, while the rest is taken. A network name in decomposed Unicode is silently another network,
which the status then reports as the wrong one.

## openapi.json

openapi-typescript gave eight errors on the basic calls, from two causes. A field with a `default` becomes required, so request fields lost theirs. And a
client merges the JSON and NDJSON schemas of a 200, so `records` was in only one arm of a union.

| Option for the stream | Why not |
|---|---|
| No schema, or a string | The union becomes `unknown`, or still lacks `records` |
| Leave NDJSON out | The document would be untrue for `early=true` |
| A route of its own | A second way to make one call, and again for each later stream |
| **A flat `Line` with defaults, made exact by `if`/`then`** | Chosen. Validators heed the condition, and generators the flat fields |

oapi-codegen also failed, on names that a parameter, a response or an enum value shared with a type. Those were renamed. `make api-types` compiles
the TypeScript calls, and the script `openapi` checks a real node's bodies and answers with a JSON Schema validator.
