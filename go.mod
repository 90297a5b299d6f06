module github.com/lanternway/lanternway

go 1.26
