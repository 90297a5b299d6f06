# The page shows the node's state, and lists drop nothing

## The problem

Using the page showed faults of three kinds. A row's state came from what the tab had done. The list was drawn anew in the order of what was most pressing, so another item's button came under the pointer. And a message, once written, stayed.

## State

The tab kept a set of the keys that it had withdrawn. Storing that set would have outlasted a reload, but not shown a withdrawal by the command or another tab. So the set is gone.
After each status the page asks the node about the keys of its rows, which takes no pass over the library. `GET /v1/withdrawing` has the unsaved withdrawals. It looks at one row of each class of resting rows.

A first try called a row "expired" if its record's expiry had passed. A withdrawal's has passed at once, so four tests failed.

## Rows

| Option | Outcome |
|---|---|
| Always sort by name | A new row still pushes others down, and a first page costs a pass over the library |
| Only ever append, and keep gone rows in place | Chosen. A search, a turn of the page or a reload begins anew |

That was not enough. In the test an answer above the list moved the button by 258 pixels, which the browser's own anchoring did not make up for. So each change scrolls the page by as much as the row under the pointer has moved.
Where the page cannot scroll that far, a click in the next 0.7 s does nothing.

## Undo

Holding a withdrawal back for some seconds would lose it when the tab closes. So it goes out at once, and undoing makes the offer again.
The offer cannot be taken from the record. That also has the addresses of programs, and as the user's own offer those would outlive the program, and escape the rule for VPNs. The API now gives the user's part by itself.

## Messages

A message either tells of the past, or comes with a test that is run after each status. No timer takes any away.

## Rows of a list that begin like a comment

`#1 Hits,HASH` was dropped as a comment. Taking it as a row would publish what somebody had commented out, which earlier releases invited. So it is an error that says how to write either.
Other comments that have a key in them get one note in all. A test writes some 150 names into 30 kinds of table, and wants each key to be read or its line to be named.
Reading the code for it also showed that a quote in one name and an inch mark in a later one joined all the rows between them. Lines that each have a key are no longer joined.
