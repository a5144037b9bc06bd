package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Kafka's checkpoint files: a line with the format's version, one with a count, and that many rows. */
final class Table {
    private Table() {}

    /** The fields of each row. There are none if the file is absent, or if any row does not match {@code row}. */
    static List<String[]> read(Path file, String row) throws IOException {
        List<String> lines = Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
        if (lines.size() < 2 || !lines.get(0).equals("0") || !lines.get(1).equals(String.valueOf(lines.size() - 2))) {
            return List.of();
        }
        List<String> rows = lines.subList(2, lines.size());
        if (!rows.stream().allMatch(Pattern.compile(row).asMatchPredicate())) {
            return List.of();
        }
        return rows.stream().map(line -> line.split(" ")).toList();
    }

    /** Whether the file is whole, and has no rows. */
    static boolean isBlank(Path file) throws IOException {
        return Files.exists(file) && Files.readString(file, ISO_8859_1).equals("0\n0\n");
    }

    static void write(Path file, List<String> rows) throws IOException {
        StringBuilder text = new StringBuilder("0\n" + rows.size() + "\n");
        rows.forEach(row -> text.append(row).append('\n'));
        Disk.replace(file, text.toString().getBytes(ISO_8859_1));
    }
}
