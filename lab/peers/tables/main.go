// Command tables reads the rows of any number of runs, and prints them as Markdown.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/lanternway/lanternway/lab/peers/report"
)

func main() {
	var rows []report.Row
	for in := json.NewDecoder(os.Stdin); in.More(); {
		var row report.Row
		if err := in.Decode(&row); err != nil {
			log.Fatalf("the input is not the output of runs: %v", err)
		}
		rows = append(rows, row)
	}
	fmt.Print(report.Tables(rows))
}
