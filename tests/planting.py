"""Plants bugs in production classes."""


def wrap_method(monkeypatch, owner_type):
    """Replace the method that has the decorated function's name. The function gets the original first."""

    def replace_method(function):
        original = getattr(owner_type, function.__name__)
        monkeypatch.setattr(
            owner_type, function.__name__, lambda *args, **kwargs: function(original, *args, **kwargs)
        )

    return replace_method
