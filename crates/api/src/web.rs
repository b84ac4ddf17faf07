//! The status page. Its files hold no data, so they need no token; the page sends one with each API call.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

/// Path, content type and content of each file.
const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../web/icon.svg")),
    ("/common.js", "text/javascript; charset=utf-8", include_str!("../web/common.js")),
    ("/dashboard.js", "text/javascript; charset=utf-8", include_str!("../web/dashboard.js")),
    ("/lookup.js", "text/javascript; charset=utf-8", include_str!("../web/lookup.js")),
    ("/main.js", "text/javascript; charset=utf-8", include_str!("../web/main.js")),
    ("/plot.js", "text/javascript; charset=utf-8", include_str!("../web/plot.js")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../web/style.css")),
];

pub(crate) fn create_web_router() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
