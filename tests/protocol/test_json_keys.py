import pytest

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.json_keys import require_unique_fields, require_unique_keys


@pytest.mark.parametrize("check_keys", [require_unique_keys, require_unique_fields])
@pytest.mark.parametrize("members", [b'"a": 1', b'"a": [1, 2], "b,": {"a": ",", "c": "\\u002c"}'])
def test_only_a_repeated_key_is_rejected(check_keys, members):
    check_keys(b" {} ")
    check_keys(b"{%b}" % members)
    with pytest.raises(InvalidInputError, match="more than one value"):
        check_keys(b'{"\\u0061": 0, %b}' % members)
