# A Parsl app imported a shadowed module

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A directory from `sys.path.append` shadowed the standard library on the nodes.
- **Cause:** The provider's `PYTHONPATH` omitted the interpreter's libraries, and so preceded them.
- **Fix:** It keeps them, in order, if a later directory has one of their modules.
- **Cost:** In that case the programs that an app starts inherit the libraries in `PYTHONPATH`.
- **Tests:** `tests/reproductions/clients/parsl_app_imports_shadowed_module.py`.
