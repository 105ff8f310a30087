# A series from one cell broke off when another node died

- **Found by** a model tester. 3 to 5 of 80 slow readers lost the rest of their answer, and none got a wrong one.
- **Cause:** only scans of several cells named an exact wave. The twins of one cell could each take another, and the survivor then lacked the wave of the first page.
- **Fix:** a scan whose first page is not its last starts again with an exact wave. Short ones, such as a key's series, stay as cheap as they were.
- **Cost:** such a scan makes its first page twice.
- **Test:** `connectors/series_breaks_when_another_node_dies`.
