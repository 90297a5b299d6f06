# W4: a watch said that there was no more, and was silent while cut off

**Found by** a model that tested the commands and the API.

**How it showed.** With a limit of 3 and nine providers, its page had no cursor. With its line down it sent no 504.

**Cause.** The watch cut the page by itself, after the cursor had been made. A probe that nobody answered led to nothing.

**Fix.** The walk that makes the cursor now cuts the page, and a page that gains or loses its cursor counts as changed. Silence confirms no page, so a lookup follows and fails. A watcher that is a holder does not probe itself: the first fix let its own copy confirm the page.

**Test.** `TestAWatchWithALimitSaysWhetherThereIsMore` and `TestAWatchThatIsCutOffSaysSo`.

**Cost.** A short outage during a probe causes one lookup.
