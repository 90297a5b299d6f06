/** The caller's input is at fault: a link, a key, a label, a limit or a cursor. */
export class InvalidError extends Error {
  override name = "InvalidError";
}
