from tests.mock_api import mock_api

__all__ = ["mock_api"]
