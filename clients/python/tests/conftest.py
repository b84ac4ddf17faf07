from mock_server import start_server

__all__ = ["start_server"]
