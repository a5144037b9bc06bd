// Runs statements through pgx and database/sql, as Grafana's PostgreSQL data source does.
//
// It reads a JSON list of statements, and writes a JSON list of their results, with every value as text.
package main

import (
	"database/sql"
	"encoding/json"
	"log"
	"os"

	_ "github.com/jackc/pgx/v5/stdlib"
)

func main() {
	db := must(sql.Open("pgx", os.Args[1]))
	var statements []string
	check(json.NewDecoder(os.Stdin).Decode(&statements))
	results := [][][]*string{}
	for _, statement := range statements {
		log.SetPrefix(statement + "\n")
		results = append(results, query(db, statement))
	}
	check(json.NewEncoder(os.Stdout).Encode(results))
}

func query(db *sql.DB, statement string) [][]*string {
	rows := must(db.Query(statement))
	width := len(must(rows.ColumnTypes()))
	result := [][]*string{}
	for rows.Next() {
		row, places := make([]*string, width), make([]any, width)
		for at := range row {
			places[at] = &row[at]
		}
		check(rows.Scan(places...))
		result = append(result, row)
	}
	check(rows.Err())
	return result
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
