# The OpenAPI document lacked the batch of urgent requests

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A generated client could not send a batch.
- **Cause:** The document lists each `Endpoint`, and the batch was a plain route.
- **Fix:** It is an `Endpoint` with the role, query and body type of a single request. The fuzz test thereby covers it, and found
  a library's raw message for a body that is no array.
- **Cost:** None.
- **Tests:** `test_openapi_document_describes_the_batch`.
